// Signs in, polls the REST API and renders the page that the URL's fragment names.

import { canSubmitJobs, deleteToken, fetchJson, getUserName, hasToken, refreshSession, storeToken } from "./api.js";
import { renderClusterPage } from "./cluster.js";
import { createAlert } from "./components.js";
import { findHandler, updateChildren } from "./dom.js";
import { renderEditorPage } from "./editor.js";
import { renderJobPage } from "./job.js";

const REFRESH_INTERVAL_MILLIS = 1000;
const [page, notice, signInForm, signOutButton, clusterName, editorLink] = ["page", "notice", "sign-in", "sign-out", "cluster-name", "editor-link"].map(
  (id) => /** @type {HTMLElement} */ (document.getElementById(id)),
);
const tokenInput = /** @type {HTMLInputElement} */ (document.getElementById("token"));
let refreshCount = 0;
let commandError = "";

/** @param {unknown} error */
function getMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {ClusterStatus} cluster */
function renderPage(cluster) {
  const jobId = location.hash.match(/^#\/jobs\/([\w-]+)$/)?.[1];
  if (jobId) return renderJobPage(jobId);
  return location.hash === "#/sql" && canSubmitJobs() ? renderEditorPage() : renderClusterPage(cluster);
}

function updateSignIn() {
  signInForm.hidden = hasToken();
  signOutButton.hidden = !hasToken();
  updateChildren(signOutButton, `Sign out ${getUserName()}`.trim());
  editorLink.hidden = !hasToken() || !canSubmitJobs();
  if (!hasToken()) page.replaceChildren();
}

/** A page with an error shows its last figures dimmed. @param {string} errorMessage */
function updateNotice(errorMessage) {
  updateChildren(notice, errorMessage);
  notice.hidden = errorMessage === "";
  page.classList.toggle("stale", errorMessage !== "");
  updateSignIn();
}

async function refreshPage() {
  updateSignIn();
  if (!hasToken()) return;
  const refreshNumber = ++refreshCount;
  try {
    await refreshSession();
    /** @type {ClusterStatus} */
    const cluster = await fetchJson("/cluster");
    const content = await renderPage(cluster);
    if (refreshNumber === refreshCount) {
      updateChildren(clusterName, `cluster ${cluster.clusterId} · leader ${cluster.nodes.find((node) => node.leader)?.id} · epoch ${cluster.epoch}`);
      updateChildren(page, [commandError !== "" && createAlert("ERROR", commandError), content]);
      updateNotice("");
    }
  } catch (error) {
    if (refreshNumber === refreshCount) updateNotice(getMessage(error));
  }
}

async function pollForever() {
  await refreshPage();
  setTimeout(pollForever, REFRESH_INTERVAL_MILLIS);
}

/** @param {Event} event */
async function handleEvent(event) {
  const handler = findHandler(event);
  if (!handler) return;
  commandError = "";
  try {
    await handler(event);
  } catch (error) {
    commandError = getMessage(error);
  }
  await refreshPage();
}

for (const type of ["click", "input", "change", "submit"]) {
  page.addEventListener(type, handleEvent);
}
page.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && event.target instanceof HTMLTextAreaElement) {
    event.target.form?.requestSubmit();
  }
});
signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(tokenInput.value.trim());
  tokenInput.value = "";
  refreshPage();
});
signOutButton.addEventListener("click", () => {
  deleteToken();
  // The editor's script and result must not reach the next user.
  location.reload();
});
addEventListener("hashchange", () => {
  commandError = "";
  page.replaceChildren();
  refreshPage();
});
pollForever();

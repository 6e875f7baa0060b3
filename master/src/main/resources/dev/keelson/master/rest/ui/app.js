// Signs in, polls the REST API and renders the page that the URL's fragment names.

import { canSubmitJobs, deleteToken, fetchCluster, getUserName, hasToken, refreshSession, storeToken } from "./api.js";
import { renderClusterPage } from "./cluster.js";
import { listPendingCommands } from "./commands.js";
import { createAlert } from "./components.js";
import { findHandler, updateChildren } from "./dom.js";
import { createEditorPage, renderEditorPage, resetEditor } from "./editor.js";
import { formatError } from "./format.js";
import { renderJobPage } from "./job.js";

const REFRESH_INTERVAL_MILLIS = 1000;
const [page, notice, commandAlerts, signInForm, signOutButton, clusterName, editorLink] = ["page", "notice", "command-alerts", "sign-in", "sign-out", "cluster-name", "editor-link"].map(
  (id) => /** @type {HTMLElement} */ (document.getElementById(id)),
);
const tokenInput = /** @type {HTMLInputElement} */ (document.getElementById("token"));
let refreshCount = 0;
let commandError = "";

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
  if (!hasToken()) {
    // Nothing of the previous user may reach the next one, also after a token's expiry.
    page.replaceChildren();
    resetEditor();
    commandError = "";
  }
  updateCommandAlerts();
}

/** They do not depend on a response, so they also appear during an outage. */
function updateCommandAlerts() {
  updateChildren(commandAlerts, [listPendingCommands().map((message) => createAlert("WARN", message)), commandError !== "" && createAlert("ERROR", commandError)]);
}

/** The editor's state changes without a response, and must never stay beside another script. */
function updateEditor() {
  if (page.querySelector(".editor")) updateChildren(page, createEditorPage());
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
  updateEditor();
  const refreshNumber = ++refreshCount;
  let hasClusterStatus = false;
  try {
    await refreshSession();
    const cluster = await fetchCluster();
    hasClusterStatus = true;
    const content = await renderPage(cluster);
    if (refreshNumber === refreshCount) {
      updateChildren(clusterName, `cluster ${cluster.clusterId} · leader ${cluster.nodes.find((node) => node.leader)?.id} · epoch ${cluster.epoch}`);
      updateChildren(page, content);
      updateNotice("");
    }
  } catch (error) {
    if (refreshNumber === refreshCount) {
      // The last known leader may be the cause.
      if (!hasClusterStatus) clusterName.replaceChildren();
      updateNotice(formatError(error));
    }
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
  // A change event precedes the click that causes it, and removing the alert would move that click's target.
  if (event.type === "click" || event.type === "submit") commandError = "";
  try {
    const completion = handler(event);
    updateCommandAlerts();
    if (event.type === "submit") updateEditor();
    await completion;
  } catch (error) {
    commandError = formatError(error);
  }
  await refreshPage();
}

for (const type of ["click", "input", "change", "submit"]) {
  page.addEventListener(type, handleEvent);
}
page.addEventListener("input", updateEditor);
page.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && event.target instanceof HTMLTextAreaElement) {
    event.preventDefault();
    if (!event.repeat) event.target.form?.requestSubmit();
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
  location.reload();
});
addEventListener("hashchange", () => {
  commandError = "";
  page.replaceChildren();
  refreshPage();
});
pollForever();

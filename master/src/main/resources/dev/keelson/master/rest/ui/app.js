// Signs in, polls the REST API and renders the page that the URL's fragment names.

import { renderClusterPage } from "./cluster.js";
import { createElement, recordServerTime } from "./dom.js";
import { renderJobPage } from "./job.js";

const REFRESH_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 5000;
const TOKEN_KEY = "keelson-token";
const [page, notice, signInForm, tokenInput, signOutButton, clusterName] = [
  "page", "notice", "sign-in", "token", "sign-out", "cluster-name",
].map((id) => document.getElementById(id));
let refreshCount = 0;

async function fetchJson(path) {
  const response = await fetch(`/api/v1${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  recordServerTime(response);
  const body = await response.json();
  if (!response.ok) {
    throw Object.assign(new Error(body.message), { status: response.status, leaderUrl: body.leaderUrl });
  }
  return body;
}

function showError(error) {
  if (error.status === 401) {
    sessionStorage.removeItem(TOKEN_KEY);
  }
  notice.replaceChildren(error.status ? error.message : `This master does not answer (${error.message}). If it is down, open another master's address.`);
  if (/^https?:\/\//.test(error.leaderUrl ?? "")) {
    notice.append(". ", createElement("a", { href: `${error.leaderUrl}/${location.hash}` }, "Open the leader"));
  }
  notice.hidden = false;
  page.classList.add("stale");
}

async function refreshPage() {
  const refreshNumber = ++refreshCount;
  const isSignedIn = sessionStorage.getItem(TOKEN_KEY) !== null;
  signInForm.hidden = isSignedIn;
  signOutButton.hidden = !isSignedIn;
  if (!isSignedIn) {
    page.replaceChildren();
    return;
  }
  try {
    const cluster = await fetchJson("/cluster");
    const jobId = location.hash.match(/^#\/jobs\/([\w-]+)$/)?.[1];
    const sections = await (jobId ? renderJobPage(fetchJson, jobId) : renderClusterPage(fetchJson, cluster));
    if (refreshNumber !== refreshCount) {
      return;
    }
    // Replacing the page would drop the text that the operator is selecting.
    if (getSelection().isCollapsed) {
      const leader = cluster.nodes.find((node) => node.leader);
      clusterName.textContent = `cluster ${cluster.clusterId} · leader ${leader?.id} · epoch ${cluster.epoch}`;
      replaceSections(sections);
    } else {
      notice.replaceChildren("Updates are paused while text is selected.");
      notice.hidden = false;
    }
  } catch (error) {
    if (refreshNumber === refreshCount) {
      showError(error);
    }
  }
}

function replaceSections(sections) {
  page.replaceChildren(...sections.filter(Boolean));
  page.classList.remove("stale");
  notice.hidden = true;
}

async function pollForever() {
  await refreshPage();
  setTimeout(pollForever, REFRESH_INTERVAL_MILLIS);
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, tokenInput.value.trim());
  signInForm.reset();
  refreshPage();
});
signOutButton.addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  refreshPage();
});
addEventListener("hashchange", () => {
  getSelection().removeAllRanges();
  page.replaceChildren();
  refreshPage();
});
pollForever();

// The SQL editor: a script, its job's status and result, and the catalog's tables.

import { ApiError, fetchJson, sendCommand } from "./api.js";
import { createAlert, createBadge, createButton, createJobLink, createSection } from "./components.js";
import { sendJobCommand } from "./commands.js";
import { createElement } from "./dom.js";
import { formatError, formatJobDuration, formatPercent } from "./format.js";

const MAX_ROW_COUNT = 500;
const UNCONFIRMED_KEY = "keelson-unconfirmed-scripts";
const COMMENT_OR_QUOTED_TEXT = /--.*|\/\*[\s\S]*?\*\/|('[^']*'|"[^"]*"|`[^`]*`)/g;
const SESSION_STATEMENT = /^(USE|SET|RESET|ADD\s+JAR|CREATE\s+(OR\s+REPLACE\s+)?TEMP(ORARY)?)\b/i;

let savedScript = "";
/** @type {{ script?: string, jobId?: string, job?: JobStatus, result?: ResultPage, resultError?: string, isSubmitting?: boolean }} */
let execution = {};
/** @type {{ tables: string[][], note: string } | undefined} */
let catalog;
/** @type {{ name: string, result?: ResultPage, note: string } | undefined} */
let description;

/** Discards what the editor holds for the user who was signed in. */
export function resetEditor() {
  savedScript = "";
  execution = {};
  catalog = undefined;
  description = undefined;
  sessionStorage.removeItem(UNCONFIRMED_KEY);
}

function createRequestId() {
  // crypto.randomUUID exists only on pages with TLS.
  return `ui-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`;
}

/**
 * Returns the request id of each script that was sent and may have a job. They outlast a reload.
 * @returns {Map<string, string>}
 */
function readUnconfirmedIds() {
  return new Map(JSON.parse(sessionStorage.getItem(UNCONFIRMED_KEY) ?? "[]"));
}

/** @param {string} script @param {string | undefined} requestId undefined once the outcome is known */
function storeUnconfirmedId(script, requestId) {
  const others = [...readUnconfirmedIds()].filter(([other]) => other !== script);
  sessionStorage.setItem(UNCONFIRMED_KEY, JSON.stringify(requestId ? [...others, [script, requestId]] : others));
}

/** Returns the id of the script's job. After an unknown outcome, the same script gets the same job. @param {string} script */
async function submitScript(script) {
  const earlierId = readUnconfirmedIds().get(script);
  const requestId = earlierId ?? createRequestId();
  storeUnconfirmedId(script, requestId);
  try {
    const { jobId } = await sendCommand("/jobs", { requestId, script });
    storeUnconfirmedId(script, undefined);
    return jobId;
  } catch (error) {
    if (error instanceof ApiError && (error.isFinalRefusal || !(earlierId || error.isOutcomeUnknown))) storeUnconfirmedId(script, undefined);
    throw error;
  }
}

/** The editor keeps no session, so these statements would succeed without an effect. @param {string} script */
function refuseSessionStatements(script) {
  const statements = script
    .replace(COMMENT_OR_QUOTED_TEXT, (_, quotedText) => (quotedText ? " x " : " "))
    .split(";")
    .map((statement) => statement.trim())
    .filter(Boolean);
  if (/^USE\b/i.test(statements.at(-1) ?? "") || (statements.length > 0 && statements.every((statement) => SESSION_STATEMENT.test(statement)))) {
    throw new Error("USE, SET and temporary objects apply only to their own script. Put them before the statements that need them, and run all together.");
  }
}

/** @param {string} script */
async function runScript(script) {
  if (execution.isSubmitting) return;
  // A response that arrives after resetEditor changes only this object.
  /** @type {typeof execution} */
  const started = { script, isSubmitting: true };
  execution = started;
  try {
    refuseSessionStatements(script);
    started.jobId = await submitScript(script);
  } finally {
    started.isSubmitting = false;
  }
}

/** Runs a query of the editor itself. @param {string} script @returns {Promise<ResultPage>} */
async function runQuery(script) {
  const { jobId } = await sendCommand("/jobs", { requestId: createRequestId(), script });
  while ((await fetchJson(`/jobs/${jobId}?waitMillis=2000`)).endTimeMillis === null);
  return fetchJson(`/jobs/${jobId}/result`);
}

/** Until the page shows the job's end, its Run button may still be enabled. */
function hasUnfinishedJob() {
  return execution.jobId !== undefined && !execution.job?.endTimeMillis;
}

/** A short job can end between the clicks of a double click. @param {MouseEvent} event */
function ignoreRepeatedClick(event) {
  if (event.detail > 1) event.preventDefault();
}

/** @param {string} searchText */
async function loadCatalog(searchText) {
  /** @type {NonNullable<typeof catalog>} */
  const listing = { tables: [], note: "Loading…" };
  catalog = listing;
  try {
    // A dollar sign would start a variable.
    const literal = searchText.toLowerCase().replaceAll("'", "''").replaceAll("$", "$$' || '");
    const result = await runQuery(`SELECT table_schema, table_name FROM information_schema.tables
      WHERE table_schema <> 'information_schema' AND POSITION('${literal}' IN LOWER(table_schema || '.' || table_name)) > 0
      ORDER BY 1, 2 LIMIT ${MAX_ROW_COUNT}`);
    listing.tables = result.rows.map((row) => row.map(String));
    listing.note = `${listing.tables.length === MAX_ROW_COUNT ? "The first " : ""}${listing.tables.length} tables and views`;
  } catch (error) {
    listing.note = String(error);
  }
}

/** @param {string} name @param {string} quotedName */
async function describeTable(name, quotedName) {
  /** @type {NonNullable<typeof description>} */
  const started = { name, note: "Loading…" };
  description = started;
  try {
    started.result = await runQuery(`DESCRIBE ${quotedName}`);
  } catch (error) {
    started.note = formatError(error);
  }
}

/** @param {string[]} nameParts */
function createTableItem(nameParts) {
  const name = nameParts.map((part) => `"${part.replaceAll('"', '""')}"`).join(".");
  return createElement("li", { "data-key": name }, createButton(nameParts.join("."), () => describeTable(nameParts.join("."), name)));
}

/** @param {(form: HTMLFormElement) => unknown} handleSubmission @param {Content[]} children */
function createForm(handleSubmission, ...children) {
  /** @param {SubmitEvent & { target: HTMLFormElement }} event */
  const submit = (event) => {
    event.preventDefault();
    return handleSubmission(event.target);
  };
  return createElement("form", { submit }, children);
}

/** @param {string} title @param {string} id @param {ResultPage} result */
function createResultSection(title, id, { columns, rows, nextPageToken }) {
  const shownRows = rows.slice(0, MAX_ROW_COUNT);
  /** @param {string | null} value */
  const createCell = (value) => createElement("td", { class: value === null ? "muted null" : "value" }, value ?? "NULL");
  return createSection(
    title,
    createElement("p", { class: "muted" }, `${nextPageToken || rows.length > MAX_ROW_COUNT ? "The first " : ""}${shownRows.length} rows`),
    createElement(
      "table",
      { id },
      createElement("tr", {}, columns.map((column) => createElement("th", { title: column.type }, column.name))),
      shownRows.map((row) => createElement("tr", {}, row.map(createCell))),
    ),
  );
}

/** @returns {Promise<Content>} */
export async function renderEditorPage() {
  if (!catalog) loadCatalog("");
  const shown = execution;
  /** @type {JobStatus | undefined} */
  const job = shown.jobId && (shown.job?.endTimeMillis ? shown.job : await fetchJson(`/jobs/${shown.jobId}?waitMillis=300`));
  shown.job = job;
  if (job?.state === "SUCCEEDED" && job.hasResult && !shown.resultError) {
    try {
      shown.result ??= await fetchJson(`/jobs/${job.id}/result`);
    } catch (error) {
      shown.resultError = `The job has succeeded, but its result cannot be shown: ${formatError(error)}`;
    }
  }
  return createEditorPage();
}

/** Shows the editor's state without a request. @returns {Content} */
export function createEditorPage() {
  const shown = execution;
  const { job } = shown;
  const isRunning = job?.endTimeMillis === null;
  const textArea = /** @type {HTMLTextAreaElement | null} */ (document.getElementById("script"));
  const unconfirmedIds = [...readUnconfirmedIds()].filter(([script]) => !(shown.isSubmitting && script === shown.script));
  savedScript = textArea?.value ?? (savedScript || (unconfirmedIds.at(-1)?.[0] ?? ""));
  const isEdited = savedScript.trim() !== shown.script;
  return createElement(
    "div",
    { class: "editor" },
    createSection(
      "Catalog",
      createForm((form) => loadCatalog(form.search.value), createElement("input", { name: "search", type: "search", placeholder: "Search", "aria-label": "Search the catalog" })),
      createElement("p", { class: "muted" }, catalog?.note),
      createElement("ul", {}, catalog?.tables.map(createTableItem)),
    ),
    createElement(
      "div",
      {},
      createForm(
        (form) => hasUnfinishedJob() || runScript(form.script.value.trim()),
        createElement("textarea", { id: "script", rows: 12, spellcheck: "false", "aria-label": "SQL script" }, savedScript),
        createElement(
          "div",
          { class: "controls" },
          createElement("button", { id: "run", type: "submit", title: "Ctrl+Enter", disabled: isRunning || shown.isSubmitting === true, click: ignoreRepeatedClick }, "Run"),
          isRunning && [createButton("Cancel", () => sendJobCommand(job.id, "Cancel")), createButton("Detach", () => { execution = {}; })],
          shown.isSubmitting && "Submitting…",
          job && isEdited && "The script has changed since job ",
          job && [createJobLink(job.id), (isRunning || !isEdited) && createBadge(job.state), isRunning && !job.stream && `${formatPercent(job.progress)}, `, formatJobDuration(job)],
        ),
      ),
      unconfirmedIds.map(([script, requestId]) =>
        createAlert("WARN", `The outcome of request ${requestId} is unknown. Run its script unchanged to get its job, or to create it if there is none: ${script}`),
      ),
      job?.error && createAlert("ERROR", `${job.error.code}: ${job.error.message}`),
      job?.warnings.map((warning) => createAlert("WARN", warning)),
      shown.resultError && [createAlert("ERROR", shown.resultError), createButton("Load the result again", () => { shown.resultError = undefined; })],
      shown.result && createResultSection(isEdited ? "Result of the earlier script" : "Result", "result", shown.result),
      description && (description.result ? createResultSection(`Columns of ${description.name}`, "columns", description.result) : createElement("p", { class: "muted" }, description.note)),
    ),
  );
}

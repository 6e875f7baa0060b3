// The elements that several pages use.

import { createElement } from "./dom.js";
import { formatTime } from "./format.js";

const MAX_EVENT_COUNT = 100;

/** @param {string} title @param {Content[]} children */
export function createSection(title, ...children) {
  return createElement("section", { "data-key": title }, createElement("h2", {}, title), children);
}

/** @param {string} state */
export function createBadge(state) {
  return createElement("span", { class: `badge ${state}` }, state);
}

/** @param {Content[]} text */
export function createMessage(...text) {
  return createElement("span", { class: "message" }, text);
}

/** @param {string} level @param {string} text */
export function createAlert(level, text) {
  return createElement("p", { class: `alert ${level} message` }, text);
}

/** @param {string} label @param {() => unknown} click */
export function createButton(label, click, disabled = false) {
  return createElement("button", { type: "button", "data-key": label, click, disabled }, label);
}

/** @param {string} jobId */
export function createJobLink(jobId) {
  return createElement("a", { href: `#/jobs/${jobId}` }, jobId);
}

/** @param {Record<string, Content>} valuesByLabel */
export function createFigures(valuesByLabel) {
  return createElement(
    "dl",
    { class: "figures" },
    Object.entries(valuesByLabel).map(([label, value]) => createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value))),
  );
}

/**
 * @template Row
 * @param {Record<string, (row: Row) => Content>} columns the content of a cell, by heading
 * @param {Row[]} rows @param {(row: Row) => string | number} getKey @param {string} emptyText
 */
export function createTable(columns, rows, getKey, emptyText = "") {
  if (rows.length === 0) {
    return createElement("p", { class: "muted" }, emptyText);
  }
  /** @param {Row} row */
  const createRow = (row) =>
    createElement("tr", { "data-key": getKey(row) }, Object.values(columns).map((getCell) => createElement("td", {}, getCell(row))));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, Object.keys(columns).map((name) => createElement("th", {}, name)))),
    createElement("tbody", {}, rows.map(createRow)),
  );
}

/** Shows the latest entries, newest first. @param {LogEntry[]} entries */
export function createEventTable(entries) {
  return createTable(
    { Time: (entry) => formatTime(entry.timeMillis), Level: (entry) => createBadge(entry.level), Event: (entry) => createMessage(entry.message) },
    entries.slice(-MAX_EVENT_COUNT).reverse(),
    (entry) => entry.timeMillis,
    "No events.",
  );
}

// Builds elements and formats values. Strings always become text nodes, so user data is never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

export function createSection(title, ...children) {
  return createElement("section", {}, createElement("h2", {}, title), children);
}

export function createBadge(state) {
  return createElement("span", { class: `badge ${state}` }, state);
}

/** `figures` maps labels to values. */
export function createFigures(figures) {
  return createElement(
    "dl",
    { class: "figures" },
    Object.entries(figures).map(([label, value]) =>
      createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
    ),
  );
}

/** `columns` maps headings to functions from a row to the content of its cell. */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) {
    return createElement("p", { class: "muted" }, emptyText);
  }
  const createRow = (row) =>
    createElement("tr", {}, Object.values(columns).map((getCell) => createElement("td", {}, getCell(row))));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, Object.keys(columns).map((name) => createElement("th", {}, name)))),
    createElement("tbody", {}, rows.map(createRow)),
  );
}

const MAX_EVENT_COUNT = 100;

/** Shows the latest entries of a job log or of the cluster's events, newest first. */
export function createEventTable(entries) {
  return createTable(
    {
      Time: (entry) => formatTime(entry.timeMillis),
      Level: (entry) => createBadge(entry.level),
      Event: (entry) => createElement("span", { class: "message" }, entry.message),
    },
    entries.slice(-MAX_EVENT_COUNT).reverse(),
    "No events.",
  );
}

export function formatTime(timeMillis) {
  return new Date(timeMillis).toLocaleTimeString("en-GB");
}

export function formatSeconds(seconds) {
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(1)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

let serverTimeMillis = Date.now();

/** Takes the master's time from the Date header of `response`, because the browser's clock may differ. */
export function recordServerTime(response) {
  serverTimeMillis = Date.parse(response.headers.get("Date")) || Date.now();
}

export function formatJobDuration(job) {
  return formatSeconds(Math.max(0, (job.endTimeMillis ?? serverTimeMillis) - job.submitTimeMillis) / 1000);
}

const COUNT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

export function formatStreamField(stream, name, formatValue = String) {
  return stream.unknownFields.includes(name) || stream[name] == null ? "unknown" : formatValue(stream[name]);
}

export function formatLag(stream) {
  return formatStreamField(stream, "lagMillis", (millis) => formatSeconds(millis / 1000));
}

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

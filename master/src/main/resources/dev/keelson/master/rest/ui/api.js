// Sends requests to the REST API through any master that answers.

const REQUEST_TIMEOUT_MILLIS = 5000;
const COMMAND_TIMEOUT_MILLIS = 120_000;
const TOKEN_KEY = "keelson-token";
const WRONG_TOKEN_STATUS = 401;
// Another master may have a leader.
const UNAVAILABLE_STATUSES = [421, 503, 504];

let masterUrls = [location.origin];
let serverTimeMillis = Date.now();
let role = "";
let userName = "";

export class ApiError extends Error {
  /** @param {string} message @param {number} status 0 if no master has answered */
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** Returns the empty string for a shared token. */
export function getUserName() {
  return userName;
}

export function canSubmitJobs() {
  return role !== "VIEWER";
}

/** Returns the time of the last response, because the browser's clock may differ. */
export function getServerTimeMillis() {
  return serverTimeMillis;
}

/** @param {string} cause */
function rejectToken(cause) {
  deleteToken();
  return new ApiError(`Wrong token. ${cause}.`, WRONG_TOKEN_STATUS);
}

/** @param {string} url @param {object | undefined} body */
async function sendRequest(url, body) {
  const token = sessionStorage.getItem(TOKEN_KEY) ?? "";
  if (!/^[!-~]+$/.test(token)) {
    throw rejectToken("It has spaces or characters outside ASCII, such as curly quotes");
  }
  let response;
  let content;
  try {
    response = await fetch(url, {
      method: body ? "POST" : "GET",
      body: body && JSON.stringify(body),
      headers: { Authorization: `Bearer ${token}`, "Keelson-Forward": "true" },
      signal: AbortSignal.timeout(body ? COMMAND_TIMEOUT_MILLIS : REQUEST_TIMEOUT_MILLIS),
    });
    content = await response.json();
  } catch (error) {
    throw new ApiError(`No master answers at ${masterUrls.toSorted().join(", ")} (${error}).`, 0);
  }
  serverTimeMillis = Date.parse(response.headers.get("Date") ?? "") || Date.now();
  if (!response.ok) {
    throw response.status === WRONG_TOKEN_STATUS ? rejectToken(content.message) : new ApiError(content.message, response.status);
  }
  return content;
}

/**
 * Sends a GET request, or a POST request with `body`, to each master in turn. Every operation is idempotent.
 * @param {string} path @param {object} [body] @returns {Promise<any>}
 */
export async function fetchJson(path, body) {
  let unavailability;
  for (const url of masterUrls) {
    try {
      return await sendRequest(`${url}/api/v1${path}`, body);
    } catch (error) {
      if (!(error instanceof ApiError) || (error.status > 0 && !UNAVAILABLE_STATUSES.includes(error.status))) {
        throw error;
      }
      masterUrls = [...masterUrls.filter((other) => other !== url), url];
      unavailability = error.status > 0 ? error : (unavailability ?? error);
    }
  }
  throw unavailability;
}

/** Updates the token's role and user, and the masters' addresses. */
export async function refreshSession() {
  /** @type {SessionStatus} */
  const session = await fetchJson("/session");
  role = session.role;
  userName = session.user ?? "";
  masterUrls = [...new Set([masterUrls[0], location.origin, ...session.masterUrls])];
}

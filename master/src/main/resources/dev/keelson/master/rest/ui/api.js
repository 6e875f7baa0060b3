// Sends requests to the REST API through any master that answers.

const REQUEST_TIMEOUT_MILLIS = 5000;
// Longer than an election and the 15 s for which a leader may be cut off.
const RETRY_TIMEOUT_MILLIS = 20_000;
const RETRY_DELAY_MILLIS = 200;
const PROBE_INTERVAL_MILLIS = 1000;
const GENERATION_HEADER = "Keelson-Generation";
const TOKEN_KEY = "keelson-token";
const WRONG_TOKEN_STATUS = 401;
const STALE_GENERATION_STATUS = 412;
// The leader has processed the request.
const REFUSAL_STATUSES = [400, 404, 409, 413, 429];
// The request may have taken effect. No master has answered with the status 0.
const UNKNOWN_OUTCOME_STATUSES = [0, 502, 504];
// Another master may have a leader.
const UNAVAILABLE_STATUSES = [421, 503, ...UNKNOWN_OUTCOME_STATUSES];

let masterUrls = [location.origin];
let serverTimeMillis = Date.now();
let epoch = 0;
// It makes the refusal of a submission final for its earlier attempts.
let generation = "0";
let role = "";
let userName = "";

export class ApiError extends Error {
  /**
   * @param {string} message @param {number} status 0 if no master has answered
   * @param {boolean} isFinalRefusal whether the leader has also ruled out the earlier attempts of a submission
   */
  constructor(message, status, isFinalRefusal = false) {
    super(message);
    this.status = status;
    this.isFinalRefusal = isFinalRefusal;
    /** Whether an attempt of the command may have taken effect. */
    this.isOutcomeUnknown = false;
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

/** @param {string} url @param {object | undefined} body @param {AbortSignal} signal */
async function sendRequest(url, body, signal) {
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
      headers: { Authorization: `Bearer ${token}`, "Keelson-Forward": "true", [GENERATION_HEADER]: generation },
      signal,
    });
    content = await response.json();
  } catch (error) {
    throw new ApiError(`No master answers at ${masterUrls.toSorted().join(", ")} (${error}).`, 0);
  }
  serverTimeMillis = Date.parse(response.headers.get("Date") ?? "") || Date.now();
  const newGeneration = response.headers.get(GENERATION_HEADER);
  generation = newGeneration ?? generation;
  if (response.status === WRONG_TOKEN_STATUS) throw rejectToken(content.message);
  if (!response.ok) {
    throw new ApiError(content.message, response.status, newGeneration !== null && REFUSAL_STATUSES.includes(response.status));
  }
  return content;
}

/** @param {string} masterUrl @param {string} path */
function sendQuery(masterUrl, path) {
  return sendRequest(`${masterUrl}/api/v1${path}`, undefined, AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS));
}

/** @param {string} masterUrl */
function demoteMaster(masterUrl) {
  masterUrls = [...masterUrls.filter((other) => other !== masterUrl), masterUrl];
}

/** @param {number} durationMillis */
function sleepFor(durationMillis) {
  return new Promise((resolve) => setTimeout(resolve, durationMillis));
}

/** Sends a GET request to each master in turn. @param {string} path @returns {Promise<any>} */
export async function fetchJson(path) {
  let unavailability;
  for (const url of masterUrls) {
    try {
      return await sendQuery(url, path);
    } catch (error) {
      if (!(error instanceof ApiError) || !UNAVAILABLE_STATUSES.includes(error.status)) throw error;
      demoteMaster(url);
      unavailability = error.status > 0 ? error : (unavailability ?? error);
    }
  }
  throw unavailability;
}

/** @returns {Promise<ClusterStatus>} */
export async function fetchCluster() {
  const cluster = await fetchJson("/cluster");
  epoch = cluster.epoch;
  return cluster;
}

/**
 * Waits for the response as long as the master reaches the same leader, so a paused leader costs seconds and slow planning is no failure.
 * @param {string} masterUrl @param {string} path @param {object} body
 */
async function sendWhileLeaderAnswers(masterUrl, path, body) {
  const attempt = new AbortController();
  const startEpoch = epoch;
  const probeLeader = async () => {
    for (await sleepFor(PROBE_INTERVAL_MILLIS); !attempt.signal.aborted; await sleepFor(PROBE_INTERVAL_MILLIS)) {
      epoch = (await sendQuery(masterUrl, "/cluster")).epoch;
      if (epoch !== startEpoch) throw new Error("the leader has changed");
    }
  };
  probeLeader().catch((error) => attempt.abort(error));
  try {
    return await sendRequest(`${masterUrl}/api/v1${path}`, body, attempt.signal);
  } finally {
    attempt.abort();
  }
}

/**
 * Sends a POST request, and repeats it through a failover. Every command is idempotent.
 * @param {string} path @param {object} body @returns {Promise<any>}
 */
export async function sendCommand(path, body) {
  let mayHaveTakenEffect = false;
  let deadlineMillis;
  for (;;) {
    const url = masterUrls[0];
    try {
      return await sendWhileLeaderAnswers(url, path, body);
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      mayHaveTakenEffect ||= UNKNOWN_OUTCOME_STATUSES.includes(error.status);
      deadlineMillis ??= performance.now() + RETRY_TIMEOUT_MILLIS;
      if (![...UNAVAILABLE_STATUSES, STALE_GENERATION_STATUS].includes(error.status) || performance.now() >= deadlineMillis) {
        error.isOutcomeUnknown = mayHaveTakenEffect && !error.isFinalRefusal;
        throw error;
      }
      if (error.status !== STALE_GENERATION_STATUS) demoteMaster(url);
      await sleepFor(RETRY_DELAY_MILLIS);
    }
  }
}

/** Updates the token's role and user, and the masters' addresses. */
export async function refreshSession() {
  /** @type {SessionStatus} */
  const session = await fetchJson("/session");
  role = session.role;
  userName = session.user ?? "";
  masterUrls = [...new Set([masterUrls[0], location.origin, ...session.masterUrls])];
}

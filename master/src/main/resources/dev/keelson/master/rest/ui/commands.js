// Sends a command to a job, and tracks those that await their response.

import { sendCommand } from "./api.js";
import { formatError } from "./format.js";

/** @type {Set<string>} */
const pendingMessages = new Set();

export function listPendingCommands() {
  return [...pendingMessages];
}

/** @param {string} jobId @param {string} label the command's name, such as Cancel */
export async function sendJobCommand(jobId, label) {
  const message = `${label} of job ${jobId} is not confirmed`;
  pendingMessages.add(`${message} yet.`);
  try {
    await sendCommand(`/jobs/${jobId}/${label.toLowerCase()}`, {});
  } catch (error) {
    throw new Error(`${message}; check the job's state, and repeat the command. The request failed with: ${formatError(error)}`);
  } finally {
    pendingMessages.delete(`${message} yet.`);
  }
}

package dev.keelson.protocol.http;

/** What a token allows. Each role includes the ones before it. */
public enum Role {
  /** No token: health checks and the web UI's static files. */
  ANONYMOUS,
  /** Reads status, logs and metrics, but no query results. */
  VIEWER,
  /** Runs, cancels and stops jobs, and reads results. */
  SUBMITTER,
  /** The node token: also resolves jobs, and drains and replaces nodes. */
  OPERATOR
}

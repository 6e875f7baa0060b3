package dev.keelson.master.scheduler;

/** Why a task must run. A job's tasks are dispatched in this order. */
enum AttemptReason {
  /** Its output is lost or unreachable, and descendants wait for it. */
  RECOVERY,
  /** It has never finished. */
  FIRST_RUN,
  /** Its output or attempt is on a suspect or slow worker, which may still deliver in time. */
  BACKUP
}

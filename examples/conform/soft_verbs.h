/* A stand-in for one direction of a reliable queue pair, with writes only. Nothing moves until
 * soft_progress(). */
#ifndef SOFT_VERBS_H
#define SOFT_VERBS_H

#include <stdbool.h>
#include <stddef.h>

enum { SOFT_DEPTH = 64, SOFT_NO_IMMEDIATE = -1 };

struct soft_write {
  int* target;
  int value;
  int immediate;
  int id;
};

/* Each count only rises, and each write passes them in this order. */
struct soft_qp {
  struct soft_write writes[SOFT_DEPTH];
  size_t posted, placed, acknowledged, polled;
  int notices[SOFT_DEPTH];
  size_t raised, received;
};

static inline bool soft_post(struct soft_qp* qp, struct soft_write write) {
  if (qp->posted - qp->polled == SOFT_DEPTH) return false;
  qp->writes[qp->posted++ % SOFT_DEPTH] = write;
  return true;
}

static inline bool soft_poll(struct soft_qp* qp, int* id) {
  if (qp->polled == qp->acknowledged) return false;
  *id = qp->writes[qp->polled++ % SOFT_DEPTH].id;
  return true;
}

/* For the responder. */
static inline bool soft_receive(struct soft_qp* qp, int* immediate) {
  if (qp->received == qp->raised) return false;
  *immediate = qp->notices[qp->received++ % SOFT_DEPTH];
  return true;
}

/* Acknowledges the next write, or places it. */
static inline void soft_progress(struct soft_qp* qp, bool acknowledges) {
  if (acknowledges) {
    qp->acknowledged += qp->acknowledged < qp->placed;
  } else if (qp->placed < qp->posted && qp->raised - qp->received < SOFT_DEPTH) {
    const struct soft_write* write = &qp->writes[qp->placed++ % SOFT_DEPTH];
    *write->target = write->value;
    if (write->immediate != SOFT_NO_IMMEDIATE) qp->notices[qp->raised++ % SOFT_DEPTH] = write->immediate;
  }
}

#endif

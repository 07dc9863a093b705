/* Writes the logs that `ringcheck conform` reads. It is C99, and needs only stdio. See docs/conform.md.
 *
 * Give each thread a ringcheck_log of its own. They may share a FILE, since each event is one call of stdio.
 * Names are the variant's, and must need no escape in JSON. Each function gives a negative number if it could
 * not write.
 */
#ifndef RINGCHECK_LOG_H
#define RINGCHECK_LOG_H

#include <limits.h>
#include <stdio.h>

/* A number that is left out, as NULL is for a name. Either matches anything. */
#define RINGCHECK_ANY LLONG_MIN

struct ringcheck_log {
  FILE* file;
  const char* host;
  const char* thread;
};

struct ringcheck_name {
  const char* key;
  const char* text;
};

struct ringcheck_number {
  const char* key;
  long long value;
};

/* Any event. Each list ends at a NULL key. */
static inline int ringcheck_event(const struct ringcheck_log* log, const char* event,
                                  const struct ringcheck_name* names,
                                  const struct ringcheck_number* numbers) {
  char line[1024];
  const int room = (int)sizeof line;
  int used = snprintf(line, sizeof line, "{\"host\":\"%s\",\"event\":\"%s\"", log->host, event);
  if (log->thread != NULL && used < room)
    used += snprintf(line + used, room - used, ",\"thread\":\"%s\"", log->thread);
  for (; names->key != NULL && used < room; ++names) {
    if (names->text != NULL)
      used += snprintf(line + used, room - used, ",\"%s\":\"%s\"", names->key, names->text);
  }
  for (; numbers->key != NULL && used < room; ++numbers) {
    if (numbers->value != RINGCHECK_ANY)
      used += snprintf(line + used, room - used, ",\"%s\":%lld", numbers->key, numbers->value);
  }
  return used < room ? fprintf(log->file, "%s}\n", line) : -1;
}

/* `remote` is the first word, as "slot[3]". `notice` is an immediate, or the value of a send. */
static inline int ringcheck_post(const struct ringcheck_log* log, const char* qp, const char* verb,
                                 const char* remote, long long notice, long long id) {
  const struct ringcheck_name names[] = {{"qp", qp}, {"verb", verb}, {"remote", remote}, {NULL, NULL}};
  const struct ringcheck_number numbers[] = {{"notice", notice}, {"id", id}, {NULL, 0}};
  return ringcheck_event(log, "post", names, numbers);
}

/* `status` is "OK", "RETRY_EXC", "FLUSHED", "RNR_EXC" or "ACCESS". */
static inline int ringcheck_completion(const struct ringcheck_log* log, const char* qp, const char* status,
                                       long long id) {
  const struct ringcheck_name names[] = {{"qp", qp}, {"status", status}, {NULL, NULL}};
  const struct ringcheck_number numbers[] = {{"id", id}, {NULL, 0}};
  return ringcheck_event(log, "completion", names, numbers);
}

static inline int ringcheck_notice(const struct ringcheck_log* log, const char* qp, long long value) {
  const struct ringcheck_name names[] = {{"qp", qp}, {NULL, NULL}};
  const struct ringcheck_number numbers[] = {{"value", value}, {NULL, 0}};
  return ringcheck_event(log, "notice", names, numbers);
}

/* Messages count from 1. */
static inline int ringcheck_delivery(const struct ringcheck_log* log, const char* stream, long long message) {
  const struct ringcheck_name names[] = {{"stream", stream}, {NULL, NULL}};
  const struct ringcheck_number numbers[] = {{"value", message}, {NULL, 0}};
  return ringcheck_event(log, "delivery", names, numbers);
}

#endif

/* The ring of ring.ring, as a program that writes tx.jsonl and rx.jsonl.
 *
 *   cc ring.c -o ring && ./ring [SEED]
 *
 * With -DBUG, the consumer gives a slot back before it has read it. That seldom harms a message, so the
 * program's own check mostly passes, but `ringcheck conform` always catches it.
 */
#include <stdlib.h>

#include "ringcheck_log.h"
#include "soft_verbs.h"

enum { SLOTS = 8, BATCH = 4, MESSAGES = 200 };

static struct soft_qp data, credits; /* The two directions of `link`. */
static int slot[SLOTS];              /* At rx. */
static int head;                     /* At tx. */
static struct ringcheck_log tx = {NULL, "tx", "producer"};
static struct ringcheck_log rx = {NULL, "rx", "consumer"};
static int sent, completed, taken;

static void require(bool holds, const char* problem) {
  if (holds) return;
  fprintf(stderr, "%s\n", problem);
  exit(1);
}

static void produce(void) {
  int id = 0;
  if (rand() % 2 == 0 && soft_poll(&data, &id)) {
    ringcheck_completion(&tx, "link", "OK", id);
    ++completed;
  } else if (sent < MESSAGES && sent - head < SLOTS && sent - completed < SLOTS) {
    const int index = sent++ % SLOTS;
    char word[32];
    snprintf(word, sizeof word, "slot[%d]", index);
    require(soft_post(&data, (struct soft_write){&slot[index], sent, index, index}),
            "the send queue is full");
    ringcheck_post(&tx, "link", "write", word, index, index);
  }
}

static void give_back(int count) {
  if (count % BATCH != 0) return;
  require(soft_post(&credits, (struct soft_write){&head, count, SOFT_NO_IMMEDIATE, 0}),
          "the send queue is full");
  ringcheck_post(&rx, "link", "write", "head", RINGCHECK_ANY, RINGCHECK_ANY);
}

static void consume(void) {
  static int index = -1; /* Of the notice in hand. */
  int id = 0;
  if (credits.polled < credits.posted && index < 0) {
    if (soft_poll(&credits, &id)) ringcheck_completion(&rx, "link", "OK", RINGCHECK_ANY);
  } else if (index >= 0) {
    ringcheck_delivery(&rx, "messages", slot[index]);
    require(slot[index] == ++taken, "a message was overwritten");
    index = -1;
#ifndef BUG
    give_back(taken);
#endif
  } else if (soft_receive(&data, &index)) {
    ringcheck_notice(&rx, "link", index);
#ifdef BUG
    give_back(taken + 1);
#endif
  }
}

int main(int argc, char** argv) {
  srand(argc > 1 ? (unsigned)strtoul(argv[1], NULL, 10) : 1);
  tx.file = fopen("tx.jsonl", "w");
  rx.file = fopen("rx.jsonl", "w");
  require(tx.file != NULL && rx.file != NULL, "the logs cannot be opened");
  while (taken < MESSAGES || completed < MESSAGES) {
    const int turn = rand() % 6;
    if (turn == 0) produce();
    if (turn == 1) consume();
    if (turn >= 2) soft_progress(turn < 4 ? &data : &credits, turn % 2 == 0);
  }
  require(fclose(tx.file) == 0 && fclose(rx.file) == 0, "the logs cannot be written");
  return 0;
}

// Each message's number travels in a record, in the place that VIA names. Each BUG needs a long stream.
//
// expect: safe
// expect with VIA=NOTICE: safe
// expect with VIA=ID: safe
// expect with VIA=READ: safe
// expect with VIA=SWAP: safe
// expect with VIA=SOURCE: safe
// expect with VIA=FIELDS: safe
// expect with VIA=ELEMENT: safe
// expect with VIA=NOTICE SRD=1: safe
// expect with fabric.cpu=arm: safe
// expect with VIA=ELEMENT fabric.cpu=arm: safe
// expect with BUG=WRONG_TAG: safe
// expect with BUG=WRONG_COUNT VIA=NOTICE: safe
// expect with BUG=TOO_LATE VIA=ID: safe
// expect with BUG=WRONG_TAG VIA=SWAP: safe
// expect with BUG=WRONG_COUNT VIA=FIELDS: safe
enum Via { WORD, NOTICE, ID, READ, SWAP, SOURCE, FIELDS, ELEMENT }
enum Bug { NONE, WRONG_TAG, WRONG_COUNT, TOO_LATE }
param VIA: Via = WORD;
param BUG: Bug = NONE;
param SRD: 0..1 = 0;
param MESSAGES = 3;

struct Entry { is_set: bool; number: 0..MESSAGES; lap: mod 3; }

fabric { }
host tx { mem head: 0..MESSAGES; mem local: Entry; mem out[2]: Entry; }
host rx { mem word: Entry; }
qp link: tx <-> rx { transport = SRD ? srd : rc; }
qp updates: tx <-> rx { }
qp credits: tx <-> rx { }
stream messages: MESSAGES;

fn entry(number: 0..MESSAGES) -> Entry {
  if (BUG == WRONG_TAG && number % 6 == 0) { return Entry(is_set = true, number = number, lap = 1); }
  if (BUG == WRONG_COUNT && number == 6) { return Entry(is_set = true, number = 3, lap = number); }
  if (BUG == TOO_LATE && number > 5) { return Entry(is_set = true, number = number + 1, lap = number); }
  return Entry(is_set = true, number = number, lap = number);
}

process producer on tx {
  var sent: 0..MESSAGES;
  var last: Entry;
  var kept[2]: Entry;
  while (sent < MESSAGES) {
    await (head == sent);
    var next: Entry = entry(sent + 1);
    if (VIA == FIELDS) {
      last.lap += 1;
      last.number = next.number;
      last.is_set = true;
      assert(last == next);
    }
    if (VIA == ELEMENT) {
      assert(kept[sent % 2].number == sent);
      kept[(sent + 1) % 2] = next;
    }
    if (VIA == READ) {
      read(link, rx.word, local);
      poll(link);
      assert(local == last);
    }
    if (VIA == NOTICE) {
      send(link, next);
    } else if (VIA == SWAP) {
      compare_swap(updates, rx.word, last, next, local);
    } else if (VIA == SOURCE) {
      out[sent % 2] = next;
      write_from(link, rx.word, out[sent % 2]);
    } else {
      write(link, rx.word, next, id = VIA == ID ? next : Entry());
    }
    var id: Entry;
    if (VIA == SWAP) { poll(updates); } else { poll(link, id); }
    if (VIA == ID) { assert(id.is_set && id.number == sent + 1); }
    last = next;
    sent += 1;
  }
}

service consumer on rx {
  var taken: 0..MESSAGES;
  loop {
    var got: Entry;
    if (VIA == NOTICE) {
      got = recv(link);
    } else {
      await (word.number > taken);
      got = word;
    }
    assert(got.is_set && got.lap == (taken + 1) % 3);
    deliver(messages, got.number);
    taken += 1;
    write(credits, tx.head, taken);
    poll(credits);
  }
}

invariant rx.word.is_set || rx.word.number == 0;

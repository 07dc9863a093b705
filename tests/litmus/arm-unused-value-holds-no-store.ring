// A store stays behind a load only by a dependency that the run really has. Each form tests one value and
// frees the slot, while the load of another is still to come.
// expect: violation assertion
// expect with FORM=COPIED_RECORD: violation assertion
// expect with FORM=RECORD_ARRAY: violation assertion
// expect with FORM=COMPUTED_INDEX: violation assertion
// expect with FORM=OVERWRITTEN: violation assertion
// expect with FORM=SKIPPED_TEST: violation assertion
// expect with FORM=SKIPPED_VALUE: violation assertion
// expect with FORM=OTHER_ARM: violation assertion
// expect with FORM=PICKED_RECORD: violation assertion
// expect with FORM=PICKED_ELEMENT: violation assertion
// expect with USED=1: safe
// expect with USED=1 FORM=COPIED_RECORD: safe
// expect with USED=1 FORM=RECORD_ARRAY: safe
// expect with USED=1 FORM=COMPUTED_INDEX: safe
// expect with USED=1 FORM=OVERWRITTEN: safe
// expect with USED=1 FORM=SKIPPED_TEST: safe
// expect with USED=1 FORM=SKIPPED_VALUE: safe
// expect with USED=1 FORM=OTHER_ARM: safe
// expect with USED=1 FORM=PICKED_RECORD: safe
// expect with USED=1 FORM=PICKED_ELEMENT: safe
enum Form {
  FIELD, COPIED_RECORD, RECORD_ARRAY, COMPUTED_INDEX, OVERWRITTEN, SKIPPED_TEST, SKIPPED_VALUE, OTHER_ARM,
  PICKED_RECORD, PICKED_ELEMENT
}
param FORM: Form = FIELD;
param USED: 0..1 = 0;

fabric { cpu = arm; }

struct Message { body: 0..1; length: 0..1; }

host h { mem slot: 0..1; mem other: 0..1 = USED; mem freed: bool; }

fn same(given: Message) -> Message { return given; }

process producer on h { await (freed); slot = 1; other = 1; }

process consumer on h {
  var flag: 0..1 = other;
  var body: 0..1 = slot;
  var i: 0..1 = any(0, 1);
  var tested: 0..1;
  var m: Message;
  var ms[2]: Message;
  var copy[40]: 0..1;
  if (FORM == FIELD) {
    m.body = body;
    m.length = flag;
    tested = USED ? m.body : m.length;
  } else if (FORM == COPIED_RECORD) {
    m = same(Message(body = body, length = flag));
    tested = USED ? m.body : m.length;
  } else if (FORM == RECORD_ARRAY) {
    ms[i].body = body;
    tested = USED ? ms[i].body : ms[i].length + ms[1 - i].body;
  } else if (FORM == COMPUTED_INDEX) {
    copy[i] = body;
    copy[1 - i] = flag;
    tested = copy[USED ? i : 1 - i];
  } else if (FORM == OVERWRITTEN) {
    copy[i] = body;
    copy[USED ? 2 : i] = 0;
    tested = copy[i];
  } else if (FORM == SKIPPED_TEST) {
    if (flag == 1 && body == 1) { return; }
  } else if (FORM == SKIPPED_VALUE) {
    tested = flag == 1 && body == 1;
  } else if (FORM == PICKED_RECORD) {
    m = Message(body = body, length = flag);
    m = i <= 1 ? m : Message();
    tested = USED ? m.body : m.length;
  } else if (FORM == PICKED_ELEMENT) {
    m = body == 0 ? ms[i] : m;
    tested = USED ? m.length : flag;
  } else {
    tested = flag == 1 ? body : 0;
  }
  if (tested == 0) { freed = true; }
  assert(body == 0);
}

// Under `ownership`, a request's local words are the adapter's for as long as it has its place in the send
// queue.
#include "compiler/code/direction_code.h"

namespace ringcheck::compiler {

void DirectionCode::lend(const Post& post, Value local) const {
  if (!codegen_.program.lends(end_)) {
    return;
  }
  Queue::Entry loan;
  if (post.local.array != kNone) {
    loan = {{Part::kLocal, local + state_.lent.base(post.local.array)}, {Part::kPlaces, post.words}};
  }
  state_.loans.push(code_, loan);
}

void DirectionCode::end_loans() const {
  if (codegen_.program.lends(end_)) {
    code_.repeat_while(
        [&] { return state_.loans.size(code_) > state_.places.get(code_) + buffered_places(); },
        [&] { state_.loans.remove(code_, 0); });
  }
}

void DirectionCode::check_store(uint32_t array, Value index) const {
  if (state_.lent.has(array)) {
    code_.for_range(0, state_.loans.size(code_), [&](Value loan) {
      const Value offset = index + state_.lent.base(array) - state_.loans.get(code_, loan, Part::kLocal);
      code_.leave_if(below(offset, state_.loans.get(code_, loan, Part::kPlaces)),
                     status_of(ViolationKind::kOwnership));
    });
  }
}

}  // namespace ringcheck::compiler

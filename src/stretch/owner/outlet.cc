#include "stretch/owner/outlet.h"

#include <new>
#include <utility>

#include "base/memory_limit.h"

namespace ringcheck::stretch {

void Outlet::seal() {
  // Batches are on the heap, so the arena's spare segments are of no use to them.
  const MemoryClaim claim(writer_.bytes().size(), 2);
  if (!claim || arena_.used_bytes() > arena_.budget_bytes()) throw std::bad_alloc();
  flow_.add(writer_.bytes(), std::exchange(unsealed_, {}));
  batches_.push_back(search::encode(ExitBatch{flow_, std::string(writer_.bytes())}));
  bytes_ += batches_.back().size();
  arena_.charge(batches_.back().size());
  writer_.reset();
}

void Outlet::rewind() {
  next_.reset();
  sent_ = 0;
  is_closed_ = has_ended_ = false;
}

bool Outlet::send(search::Links& links, MemberId self) {
  if (!next_) return false;
  search::PeerLane& link = links.to(next_->owner, search::Lane::kLevels);
  // A member's link to itself has no window.
  const auto has_room = [&] { return next_->owner == self ? !link.peek() : !link.blocked(); };
  const size_t before = sent_;
  while (sent_ < batches_.size() && has_room()) link.send(search::encode(next_->values), batches_[sent_++]);
  if (is_closed_ && sent_ == batches_.size() && !std::exchange(has_ended_, true)) {
    link.send(search::encode(next_->values, ExitBatch{flow_, {}}));
  }
  const bool sent_some = sent_ > before;
  for (; !is_kept_ && sent_ > 0; --sent_) {
    bytes_ -= batches_.front().size();
    arena_.refund(batches_.front().size());
    batches_.pop_front();
  }
  return sent_some;
}

}  // namespace ringcheck::stretch

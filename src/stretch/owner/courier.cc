#include "stretch/owner/courier.h"

namespace ringcheck::stretch {
namespace {

constexpr int kRecordsPerSlice = 4;

}  // namespace

bool Courier::save_some() {
  if (!saving_) return false;
  auto& [totals, outlet, records] = *saving_;
  vault_.write(self_, {totals.line, records},
               records == 0 ? Vault::head_for(totals, outlet->bytes()) : outlet->batches()[records - 1]);
  if (++records > outlet->batches().size()) saving_.reset();
  return true;
}

bool Courier::take_some() {
  search::PeerLane* link = links_.ready(search::Lane::kPieces);
  if (link == nullptr) return false;
  search::Reader reader(link->peek().value_or(""));
  RecordPlace place;
  reader(place);
  if (reader.ok()) vault_.write(link->peer(), place, reader.rest());
  link->pop();
  return true;
}

bool Courier::copy_some() {
  bool copied = false;
  for (auto copy = copies_.begin(); copy != copies_.end();) {
    auto& [keeper, place] = *copy;
    search::PeerLane& link = links_.to(keeper, search::Lane::kPieces);
    if (link.blocked()) {
      ++copy;
      continue;
    }
    const std::string label = search::encode(place);
    const std::optional<std::string> record = vault_.read(place);
    if (record) link.send(label, *record);
    copy = !record || vault_.is_at_end(place) ? copies_.erase(copy) : std::next(copy);
    copied = true;
  }
  return copied;
}

bool Courier::work() {
  int records = 0;
  for (; records < kRecordsPerSlice; ++records) {
    const bool wrote = vault_.settle() && (save_some() || take_some());
    if (!copy_some() && !wrote) break;
  }
  return records > 0;
}

}  // namespace ringcheck::stretch

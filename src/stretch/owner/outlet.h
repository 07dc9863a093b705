// The exits of one stretch, as batches. It outlasts the stretch's tables. Not thread-safe.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "search/links/links.h"
#include "shard/encoding/record_stream.h"
#include "shard/store/arena.h"
#include "stretch/common/messages.h"

namespace ringcheck::stretch {

class Outlet {
 public:
  // If `is_kept`, it keeps what it has sent, for a checkpoint or a later epoch.
  Outlet(shard::Arena& arena, size_t words, size_t batch_bytes, bool is_kept)
      : arena_(arena), batch_bytes_(batch_bytes), is_kept_(is_kept), writer_(words) {}
  ~Outlet() { arena_.refund(bytes_); }
  Outlet(const Outlet&) = delete;
  Outlet& operator=(const Outlet&) = delete;

  void add(const uint64_t* state, const Tally& tally) {
    writer_.add(state);
    unsealed_ += tally;
    if (writer_.bytes().size() >= batch_bytes_) seal();
  }
  bool has_unsealed() const { return unsealed_.count > 0; }
  // Makes a batch of the exits that are in none.
  void seal();
  const Flow& flow() const { return flow_; }

  void connect(const Next& next) { next_ = next; }
  void close() { is_closed_ = true; }
  // All its batches go again, once it is connected anew.
  void rewind();
  // Sends what the link has room for. True if there was any.
  bool send(search::Links& links, MemberId self);

  // Each an encoded ExitBatch. They are all here if it is kept.
  const std::deque<std::string>& batches() const { return batches_; }
  uint64_t bytes() const { return bytes_; }

 private:
  shard::Arena& arena_;
  size_t batch_bytes_;
  const bool is_kept_;
  bool is_closed_ = false;
  bool has_ended_ = false;  // It has said that no batches follow.
  shard::RecordWriter writer_;
  Tally unsealed_;
  Flow flow_;
  std::deque<std::string> batches_;
  size_t sent_ = 0;  // Of those.
  uint64_t bytes_ = 0;
  std::optional<Next> next_;
};

}  // namespace ringcheck::stretch

// The newest checkpoint on a member's disk, and the one that is arriving.
//
// A checkpoint is one file of records, each with its length and checksum: a head, and then the batches of
// exits. It is a fact about the job, so it is true whoever made it, and whenever. Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "search/common/setup.h"
#include "stretch/common/messages.h"

namespace ringcheck::stretch {

// A record of the checkpoint at `line`. The head is record 0.
struct RecordPlace {
  uint64_t line = 0;
  uint64_t index = 0;
  uint64_t offset = 0;
};

class Vault {
 public:
  // It deletes nothing until clear_out().
  explicit Vault(const search::MemberSetup& setup);
  // Deletes all but whole checkpoints, and gives a full disk another chance.
  void clear_out();

  const Totals& held() const { return held_; }  // Its line is 0 if there is none.
  bool can_keep() const;                        // False for a while after the disk has refused a write.
  uint64_t bytes() const { return held_.line > 0 ? bytes_ : 0; }
  void discard();

  // The record at `place`, which moves on. Nothing if that checkpoint is gone, or damaged and so deleted.
  std::optional<std::string> read(RecordPlace& place);
  bool is_at_end(const RecordPlace& place) const {
    return place.line == held_.line && place.index > held_.exits.batches;
  }

  // Record 0, for batches of so many bytes in all.
  static std::string head_for(const Totals& totals, uint64_t batch_bytes);
  // A head begins a file, in place of any other's that is unfinished. Records of no use are dropped.
  void write(MemberId from, const RecordPlace& place, std::string_view record);
  // False while the last file is being synced. write() must then wait.
  bool settle();

 private:
  struct Head {
    Totals totals;
    uint64_t batch_bytes = 0;
  };
  struct Arrival {
    MemberId from = 0;
    Totals totals;
    uint64_t records = 0;

    bool is_whole() const { return records > totals.exits.batches; }
  };

  uint64_t checksum_at(const RecordPlace& place, std::string_view record) const;
  std::optional<std::string> read_record(RecordPlace& place) const;

  const search::MemberSetup& setup_;
  MemberDisk* disk_;
  std::optional<uint64_t> refused_us_;
  Totals held_;
  uint64_t bytes_ = 0;
  std::optional<Arrival> arrival_;
};

}  // namespace ringcheck::stretch

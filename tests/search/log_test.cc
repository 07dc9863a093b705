// A member's log on its own.
#include "search/log/log.h"

#include <gtest/gtest.h>

#include "search/memory_disk.h"

namespace ringcheck::search {
namespace {

TEST(Log, GivesBackTheRoomOfDroppedPiecesAndLosesNoOtherToAPowerCut) {
  constexpr uint64_t kBudgetBytes = 1'000'000;
  MemoryDisk disk;
  Knowledge knowledge{Ledger(1)};
  Log log(disk, 1, kBudgetBytes, knowledge, 1);
  std::vector<uint64_t> kept;
  for (uint32_t level = 0; log.room_bytes() > 2000; ++level) {
    const Piece piece =
        make_piece(PieceKind::kFingerprints, 0, level, std::string(1000, 'x'), stamp_of(1, {}));
    ASSERT_TRUE(log.put(piece.label, piece.bytes));
    if (level % 4 == 0) {
      kept.push_back(piece.label.id);
    }
  }
  log.start_sync();
  log.drop_checkpoints([](uint32_t /*level*/) { return true; }, kept);
  while (log.compact_some()) {
    MemoryDisk cut = disk;
    cut.cut_power();
    const Log reopened(cut, 1, kBudgetBytes, knowledge, 1);
    ASSERT_TRUE(std::ranges::all_of(kept, [&](uint64_t id) { return reopened.has(id); }));
  }
  EXPECT_LT(log.bytes(), kBudgetBytes / 3);
  EXPECT_TRUE(std::ranges::all_of(kept, [&](uint64_t id) { return log.get(id).has_value(); }));
}

}  // namespace
}  // namespace ringcheck::search

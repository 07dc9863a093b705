#include "search/epoch/ledger_pieces.h"

#include <algorithm>

#include "search/plan/control.h"

namespace ringcheck::search {
namespace {

// One for each participant takes a small share of a member's memory.
uint32_t rows_per_piece(const MemberSetup& setup, size_t participants) {
  const uint64_t bytes =
      std::min<uint64_t>(setup.config.memory_bytes / 128 / std::max<size_t>(participants, 1),
                         setup.config.tuning.window_bytes / 2);
  return std::max<uint64_t>(bytes / sizeof(Row), 8);
}

}  // namespace

News news_for(const MemberSetup& setup, const Knowledge& knowledge, uint32_t known_levels,
              size_t participants) {
  const uint32_t levels = knowledge.ledger.size();
  return knowledge.news_from(levels > known_levels + rows_per_piece(setup, participants) ? levels - 1
                                                                                         : known_levels);
}

void ask_for_rows(const MemberSetup& setup, const Ledger& ledger, PeerLane& link, size_t participants) {
  link.send(encode(Control::kAskRows, ledger.size(), rows_per_piece(setup, participants)));
  link.await(true);
}

void send_rows(const Ledger& ledger, PeerLane& link, std::string_view request) {
  uint32_t level = 0;
  uint32_t count = 0;
  Reader reader(request);
  reader(level, count);
  link.send(encode(Control::kRows, level, ledger.rows_from(level, count)));
}

bool take_rows(Ledger& ledger, PeerLane& link, std::string_view answer) {
  uint32_t level = 0;
  std::vector<Row> rows;
  Reader reader(answer);
  reader(level, rows);
  link.await(false);
  return reader.ok() && !rows.empty() && ledger.extend(level, rows);
}

}  // namespace ringcheck::search

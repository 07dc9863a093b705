#include "cells/tree/move_list.h"

#include <algorithm>
#include <map>

#include "base/failed_check.h"
#include "search/common/encoding.h"

namespace ringcheck::cells {
namespace {

constexpr uint32_t kTopBit = 1U << 31;  // The `least` of every test of one bit.
constexpr uint32_t kRotations = 64;
constexpr const char* kMalformedMoves = "a list of moves is malformed";

// From the lowest bit up: which way it goes, whether a `least` follows, the rotation, and the word.
void write_turn(const Turn& turn, search::Writer& out) {
  const Test& test = turn.test;
  const uint32_t place = static_cast<uint16_t>(test.word + 1) * kRotations + test.rotation;
  out(place << 2 | (test.least != kTopBit ? 2 : 0) | (turn.passes ? 1 : 0));
  if (test.least != kTopBit) out(test.least);
}

Turn read_turn(search::Reader& in) {
  uint32_t code = 0;
  in(code);
  Turn turn{{kTopBit, static_cast<uint16_t>((code >> 2) / kRotations - 1),
             static_cast<uint8_t>((code >> 2) % kRotations)},
            (code & 1) != 0};
  if ((code & 2) != 0) in(turn.test.least);
  return turn;
}

}  // namespace

std::string pack(std::vector<Move> moves) {
  std::ranges::sort(moves, [](const Move& left, const Move& right) {
    return std::ranges::lexicographical_compare(left.path, right.path, {}, &Turn::passes, &Turn::passes);
  });
  search::Writer out;
  std::map<MemberId, size_t> owners;
  const Path* last = nullptr;
  for (const Move& move : moves) {
    // The last of the tests that it shares is mostly the one at which it goes the other way.
    size_t shared = 0;
    bool has_parted = false;
    for (; !has_parted && last != nullptr && shared < std::min(last->size(), move.path.size()) &&
           (*last)[shared].test == move.path[shared].test;
         ++shared)
      has_parted = (*last)[shared].passes != move.path[shared].passes;
    const auto [owner, is_new] = owners.try_emplace(move.owner, owners.size());
    out(2 * shared + (has_parted ? 1 : 0), move.path.size() - shared, move.version, owner->second);
    if (is_new) out(move.owner);
    for (const Turn& turn : std::span(move.path).subspan(shared)) write_turn(turn, out);
    last = &move.path;
  }
  return std::move(out.bytes);
}

std::vector<Move> unpack(std::string_view bytes) {
  std::vector<Move> moves;
  std::vector<MemberId> owners;
  Move move;
  for (search::Reader in(bytes); !in.rest().empty(); moves.push_back(move)) {
    size_t shared = 0;
    size_t more = 0;
    size_t owner = 0;
    in(shared, more, move.version, owner);
    if (owner == owners.size()) in(owners.emplace_back());
    check_own_work(
        shared != 1 && shared / 2 <= move.path.size() && more <= in.rest().size() && owner < owners.size(),
        kMalformedMoves);
    move.owner = owners[owner];
    move.path.resize(shared / 2);
    if (shared % 2 != 0) move.path.back().passes = !move.path.back().passes;
    for (; more > 0; --more) move.path.push_back(read_turn(in));
    check_own_work(in.ok(), kMalformedMoves);
  }
  return moves;
}

}  // namespace ringcheck::cells

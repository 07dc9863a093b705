#include "compiler/pull/shape_keys.h"

#include "compiler/pull/shapes.h"

namespace ringcheck::compiler {
namespace {

// LLVM takes minutes over a few thousand of them in a row.
constexpr size_t kMostUnrolledPieces = 128;

void write_key_in_a_loop(Emitter& code, std::vector<KeyPiece> pieces, size_t first) {
  std::ranges::sort(pieces, {}, &KeyPiece::word);
  const Cell key = code.cell(0);
  const Cell last_word = code.cell(0);
  code.for_range(0, std::ssize(pieces), [&](Value index) {
    const auto of_piece = [&](const auto& field) {
      std::vector<uint64_t> entries(pieces.size());
      std::ranges::transform(pieces, entries.begin(), field);
      return code.table(entries, index);
    };
    const Value bits = code.state_word(of_piece([](const KeyPiece& piece) { return piece.bits.index; })) &
                       of_piece([](const KeyPiece& piece) { return piece.bits.mask; });
    const Value rotation = of_piece(&KeyPiece::rotation);
    const Value word = of_piece(&KeyPiece::word);
    key.set(select(word == last_word.get(), key.get(), 0) | bits << rotation |
            bits >> ((64 - rotation) & 63));
    last_word.set(word);
    code.set_other_word(word + static_cast<int64_t>(first), key.get());
  });
}

}  // namespace

BitSet activity_of(const DirectionLayout& state) {
  BitSet bits;
  for (const Column* column : state.activity()) {
    bits.add(column->bit_field());
  }
  return bits;
}

std::vector<KeyPiece> pieces_of(const BitSet& bits) {
  std::vector<KeyPiece> pieces;
  std::vector<uint64_t> used;
  for (const BitSet::Word& word : bits.words()) {
    constexpr int kWordsTried = 16;  // The last ones. Those before them are all but full.
    int place = 64 * std::max(static_cast<int>(used.size()) - kWordsTried, 0);
    while (place / 64 < std::ssize(used) && (used[place / 64] & std::rotl(word.mask, place % 64)) != 0) {
      ++place;
    }
    used.resize(std::max<size_t>(used.size(), place / 64 + 1));
    used[place / 64] |= std::rotl(word.mask, place % 64);
    pieces.push_back({word, static_cast<size_t>(place / 64), place % 64});
  }
  return pieces;
}

size_t words_of(const std::vector<KeyPiece>& pieces) {
  return pieces.empty() ? 0 : std::ranges::max(pieces, {}, &KeyPiece::word).word + 1;
}

void define_shape_keys(const Codegen& codegen) {
  Emitter& code = codegen.code;
  const auto masked = [&](BitSet::Word bits) {
    return code.state_word(bits.index) & static_cast<int64_t>(bits.mask);
  };
  code.define("shape_keys", [&] {
    size_t next = 0;
    for (EndId end = 0; end < codegen.program.ends(); ++end) {
      if (!codegen.plan.directions[end].used) {
        continue;
      }
      const BitSet activity = activity_of(codegen.layout.directions[end]);
      Value active = 0;
      for (const BitSet::Word& bits : activity.words()) {
        active = active | masked(bits);
      }
      code.set_other_word(next++, active);
      const std::vector<KeyPiece> pieces = pieces_of(shape_bits(codegen.layout, end));
      code.when(active, [&] {
        if (pieces.size() > kMostUnrolledPieces) {
          return write_key_in_a_loop(code, pieces, next);
        }
        std::vector<Value> key(words_of(pieces));
        for (const auto& [bits, word, rotation] : pieces) {
          const Value whole = code.state_word(bits.index);
          const Value turned = rotation == 0 ? whole : whole << rotation | whole >> (64 - rotation);
          key[word] = key[word] | (turned & static_cast<int64_t>(std::rotl(bits.mask, rotation)));
        }
        for (size_t word = 0; word < key.size(); ++word) {
          code.set_other_word(next + word, key[word]);
        }
      });
      next += words_of(pieces);
    }
  });
}

}  // namespace ringcheck::compiler

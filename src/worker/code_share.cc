#include "worker/code_share.h"

#include <xxhash.h>

#include <utility>

#include "base/wire.h"

namespace ringcheck::fleet {
namespace {

constexpr size_t kCodePieceBytes = 256 << 10;
constexpr size_t kMostSharedCodeBytes = 32 << 20;  // It is a second copy, in memory.
constexpr uint64_t kCodeAskGapUs = 100'000;
constexpr uint32_t kMostUnansweredAsks = 20;

}  // namespace

struct CodeShare::Ask {
  size_t effort = 0;
  uint64_t offset = 0;
  Peer from;
};

struct CodeShare::Piece {
  size_t effort = 0;
  uint64_t offset = 0;
  std::string bytes;                 // Empty if the code is still to come.
  std::optional<uint64_t> checksum;  // Of the whole, on its last piece.
};

CodeShare::CodeShare(Peer self, std::optional<Peer> source, const std::string& purpose)
    : self_(std::move(self)), source_(std::move(source)), seed_(XXH3_64bits(purpose.data(), purpose.size())) {
  objects_.at(static_cast<size_t>(CodeEffort::kQuickToCompile)).stage = Object::kComing;
}

uint64_t CodeShare::checksum_of(size_t effort, std::string_view bytes) const {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed_ + effort);
}

std::string CodeShare::get(CodeEffort effort, const CodeSource& own, const std::stop_token& stop) {
  Object& object = objects_.at(static_cast<size_t>(effort));
  std::unique_lock lock(mutex_);
  if (source_ && object.stage != Object::kHeld) {
    object.stage = Object::kFetching;
    fetch_ended_.wait(lock, stop, [&] { return object.stage != Object::kFetching; });
  }
  if (object.stage == Object::kHeld) return object.bytes;
  object.stage = Object::kComing;
  lock.unlock();
  try {
    std::string bytes = own(effort);
    const std::scoped_lock held(mutex_);
    hold(static_cast<size_t>(effort), bytes);
    return bytes;
  } catch (...) {
    lock.lock();
    object = {};
    throw;
  }
}

void CodeShare::hold(size_t effort, std::string bytes) {
  Object& object = objects_.at(effort);
  const std::map<MemberId, Peer> waiting = std::exchange(object, {}).waiting;
  if (bytes.size() > kMostSharedCodeBytes) return;
  object.stage = Object::kHeld;
  object.checksum = checksum_of(effort, bytes);
  object.bytes = std::move(bytes);
  for (const auto& [member, peer] : waiting) send_piece(peer, effort, 0);
}

void CodeShare::send_piece(const Peer& to, size_t effort, uint64_t offset) {
  const Object& object = objects_.at(effort);
  Piece piece{effort, offset, "", std::nullopt};
  if (object.stage == Object::kHeld) {
    if (offset >= object.bytes.size()) return;
    piece.bytes = object.bytes.substr(offset, kCodePieceBytes);
    if (offset + piece.bytes.size() == object.bytes.size()) piece.checksum = object.checksum;
  }
  letters_.push_back({to, wire::encode(std::variant<Ask, Piece>(std::move(piece)))});
}

void CodeShare::take(const Ask& ask) {
  Object& object = objects_.at(ask.effort);
  if (object.stage == Object::kAbsent) return;
  if (object.stage != Object::kHeld) object.waiting[ask.from.member] = ask.from;
  send_piece(ask.from, ask.effort, ask.offset);
}

void CodeShare::take(const Piece& piece) {
  Object& object = objects_.at(piece.effort);
  if (object.stage != Object::kFetching || piece.offset != object.bytes.size()) return;
  object.unanswered = 0;
  if (piece.bytes.empty()) return;
  object.ask_us = 0;
  object.bytes += piece.bytes;
  if (!piece.checksum) return;
  object.stage = Object::kComing;
  if (piece.checksum == checksum_of(piece.effort, object.bytes)) hold(piece.effort, std::move(object.bytes));
  fetch_ended_.notify_all();
}

void CodeShare::receive(std::string_view bytes) {
  const auto message = wire::decode<std::variant<Ask, Piece>>(bytes);
  if (!message) return;
  const std::scoped_lock lock(mutex_);
  std::visit(
      [&](const auto& chosen) {
        if (chosen.effort < objects_.size()) take(chosen);
      },
      *message);
}

std::vector<CodeShare::Letter> CodeShare::take_letters(uint64_t now_us) {
  const std::scoped_lock lock(mutex_);
  for (size_t effort = 0; effort < objects_.size(); ++effort) {
    Object& object = objects_.at(effort);
    if (object.stage != Object::kFetching || now_us < object.ask_us) continue;
    if (++object.unanswered > kMostUnansweredAsks) {
      object.stage = Object::kComing;
      fetch_ended_.notify_all();
    } else {
      object.ask_us = now_us + kCodeAskGapUs;
      const std::variant<Ask, Piece> ask = Ask{effort, object.bytes.size(), self_};
      letters_.push_back({source_.value(), wire::encode(ask)});
    }
  }
  return std::exchange(letters_, {});
}

}  // namespace ringcheck::fleet

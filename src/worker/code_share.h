// Lets a member fetch its native code from an earlier member of the same search, its source, and pass that
// code on to later ones. Code is never kept beyond the search, so only workers that the result names have had
// a part in it.
//
// Messages may be lost, repeated or damaged. Whoever gets no sound code compiles its own. Thread-safe.
#pragma once

#include <array>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "compiler/compile.h"
#include "scheduler/protocol.h"

namespace ringcheck::fleet {

class CodeShare {
 public:
  struct Letter {
    Peer to;
    std::string bytes;
  };

  // Code passes only between shares with the same `purpose`, which names the search and the processor.
  CodeShare(Peer self, std::optional<Peer> source, const std::string& purpose);

  // Waits for the source, while another thread calls the next two. Throws what `own` throws.
  std::string get(CodeEffort effort, const CodeSource& own, const std::stop_token& stop);

  void receive(std::string_view bytes);
  // What to send now. Call it after each input, and at least every 20 ms.
  std::vector<Letter> take_letters(uint64_t now_us);

 private:
  struct Ask;
  struct Piece;
  struct Object {
    enum Stage : uint8_t { kAbsent, kComing, kFetching, kHeld };
    Stage stage = kAbsent;
    std::string bytes;
    uint64_t checksum = 0;
    uint64_t ask_us = 0;  // When the source is next asked.
    uint32_t unanswered = 0;
    std::map<MemberId, Peer> waiting;
  };

  void take(const Ask& ask);
  void take(const Piece& piece);
  void hold(size_t effort, std::string bytes);
  void send_piece(const Peer& to, size_t effort, uint64_t offset);
  uint64_t checksum_of(size_t effort, std::string_view bytes) const;

  const Peer self_;
  const std::optional<Peer> source_;
  const uint64_t seed_;
  std::mutex mutex_;
  std::condition_variable_any fetch_ended_;
  std::array<Object, 2> objects_;  // By CodeEffort.
  std::vector<Letter> letters_;
};

}  // namespace ringcheck::fleet

#include "cells/owner/holdings.h"

#include <algorithm>
#include <utility>

namespace ringcheck::cells {
namespace {

constexpr uint64_t kLeastCellStates = 8;
constexpr uint64_t kUsualStateBytes = 48;  // In a cell. A wider state takes about a byte for each word.
constexpr uint64_t kCellsPerMemory = 64;
constexpr uint64_t kTurnStates = 8192;
constexpr size_t kMostSentLately = 1 << 17;
constexpr uint64_t kMemoryPerSentLately = 4096;

constexpr size_t kSampleStates = 512;
constexpr uint64_t kSampleWork = 4'000'000;  // As Expansion::work. Further states give no steps.
// No part of a split has more than one in so many of its sample.
constexpr size_t kPartsBySize = 4;
constexpr size_t kPartsByBacklog = 3;

uint64_t cell_states_for(const MemberConfig& config, size_t words) {
  const uint64_t bytes =
      std::min(config.tuning.cell_states * kUsualStateBytes, config.memory_bytes / kCellsPerMemory);
  return std::max(kLeastCellStates, bytes / std::max<uint64_t>(kUsualStateBytes, words));
}

}  // namespace

Holdings::Holdings(const search::MemberSetup& setup, search::Steps& steps, Books& books, Store& store,
                   Post& post)
    : self_(setup.config.self),
      bands_(setup.config.final_progress),
      most_cell_states_(cell_states_for(setup.config, steps.words)),
      steps_(steps),
      books_(books),
      store_(store),
      post_(post),
      tree_(steps.words) {
  sent_lately_.start_level(std::min(most_cell_states_, setup.config.memory_bytes / kMemoryPerSentLately),
                           kMostSentLately);
}

void Holdings::apply(std::span<const Move> moves) {
  for (const Move& move : moves) tree_.apply(move, self_);
  places_.assign(tree_.size(), {});
}

void Holdings::hash(std::span<const uint64_t> records) {
  std::array<shard::WordSums, kRound> sums;
  count_ = records.size() / steps_.words;
  steps_.fingerprinter.sum(records.data(), steps_.words, std::span(sums).first(count_));
  for (size_t index = 0; index < count_; ++index) {
    const uint64_t* record = &records[index * steps_.words];
    const shard::Fingerprint fingerprint = shard::Fingerprinter::fingerprint(sums[index]);
    const shard::Progress progress = steps_.fingerprinter.progress(record);
    probes_[index] = {fingerprint, progress, nullptr, nullptr, record};
    tags_[index] = tag_of(progress, fingerprint);
  }
}

Tally Holdings::in_rounds(std::span<const uint64_t> records, const auto& act) {
  Tally total;
  for (; !records.empty(); records = records.subspan(count_ * steps_.words)) {
    hash(records.first(std::min(records.size(), kRound * steps_.words)));
    for (const shard::Probe& probe : std::span(probes_).first(count_))
      total += probe.fingerprint.tally(probe.progress);
    act();
  }
  return total;
}

void Holdings::route(Node from, const Cell* likely) {
  std::array<uint32_t, kRound> strays;
  size_t count = 0;
  for (uint32_t index = 0; index < count_; ++index) {
    strays[count] = index;
    leaves_[index] = likely != nullptr ? likely->number : from;
    count +=
        static_cast<size_t>(likely == nullptr || !likely->region.holds(probes_[index].record, tags_[index]));
  }
  tree_.descend(from, probes_[0].record, tags_.data(), std::span(strays).first(count), leaves_.data());
  for (const Node leaf : std::span(leaves_).first(count_)) {
    if ((std::bit_cast<uintptr_t>(places_[leaf].cell) | std::bit_cast<uintptr_t>(places_[leaf].peer)) == 0)
      resolve(leaf);
  }
}

void Holdings::resolve(Node leaf) {
  if (!owns(leaf)) {
    check_own_work(tree_.owner(leaf) != 0, "a cell has no owner");
    places_[leaf].peer = &post_.peer(tree_.owner(leaf));
    return;
  }
  cells_.resize(tree_.size());
  if (!cells_[leaf]) cells_[leaf] = std::make_unique<Cell>(leaf, Region(tree_.path_to(leaf)), store_);
  places_[leaf].cell = cells_[leaf].get();
}

[[gnu::always_inline]] inline void Holdings::add_waiting(Cell& cell, const shard::Probe& probe) {
  add_state(cell.found, probe);
  ++backlog_;
  if (cell.is_queued) return;
  cell.is_queued = true;
  queues_[cell.region.least_progress() / bands_.width].push_back(cell.number);
}

Tally Holdings::probe(bool may_spare) {
  // They are sorted without a branch, since none could be predicted.
  std::array<uint32_t, kRound> here;
  std::array<uint32_t, kRound> away;
  size_t staying = 0;
  for (uint32_t index = 0; index < count_; ++index) {
    probes_[index].partition = places_[leaves_[index]].cell;
    here[staying] = away[index - staying] = index;
    staying += static_cast<size_t>(probes_[index].partition != nullptr);
  }
  const auto leaving = std::span(away).first(count_ - staying);
  for (const uint32_t index : std::span(here).first(staying)) {
    if (!probes_[index].aim()) throw std::bad_alloc();
  }
  for (const uint32_t index : leaving) sent_lately_.prefetch(probes_[index].fingerprint);
  for (const uint32_t index : std::span(here).first(staying)) {
    const shard::Probe& probe = probes_[index];
    const shard::Insertion insertion = probe.slice->table.insert(probe.fingerprint);
    const Tally tally = probe.fingerprint.tally(probe.progress);
    books_.probed += tally;
    if (insertion == shard::Insertion::kPresent) continue;
    if (insertion == shard::Insertion::kNoRoom) throw std::bad_alloc();
    books_.inserted += tally;
    auto& cell = static_cast<Cell&>(*probe.partition);
    add_waiting(cell, probe);
    if (++cell.states == std::max(most_cell_states_, cell.states_at_birth * 3 / 2))
      large_.push_back(cell.number);
  }
  Tally spared;
  for (const uint32_t index : leaving) {
    const shard::Probe& probe = probes_[index];
    if (may_spare && sent_lately_.holds(probe.fingerprint)) {
      spared += probe.fingerprint.tally(probe.progress);
      continue;
    }
    sent_lately_.add(probe.fingerprint);
    post_.add(*places_[leaves_[index]].peer, probe);
  }
  return spared;
}

Tally Holdings::file_successors(std::span<const uint64_t> records, const Cell* from) {
  const Tally made = in_rounds(records, [&] {
    route(kRoot, from);
    books_.spared += probe(true);
  });
  books_.made += made;
  return made;
}

// A state that has come back, or is filed again, is never spared: it may be the very one that was sent.
Tally Holdings::file(std::span<const uint64_t> records) {
  return in_rounds(records, [&] {
    route(kRoot, nullptr);
    probe(false);
  });
}

Cell& Holdings::next_cell() {
  while (true) {
    check_own_work(!queues_.empty(), shard::kChangedState);
    std::deque<Node>& queue = queues_.begin()->second;
    Cell* cell = cell_at(queue.front());
    const bool has_work = cell != nullptr && cell->backlog() > 0;
    if (has_work && turn_states_ < kTurnStates) return *cell;
    turn_states_ = 0;
    if (has_work) queue.push_back(queue.front());
    if (cell != nullptr) cell->is_queued = has_work;
    queue.pop_front();
    if (queue.empty()) queues_.erase(queues_.begin());
  }
}

std::span<uint64_t> Holdings::begin_batch(Cell& cell, std::span<uint64_t> room) {
  const std::span<uint64_t> records = cell.read(room, steps_.words);
  backlog_ -= records.size() / steps_.words;
  turn_states_ += records.size() / steps_.words;
  return records;
}

void Holdings::end_batch(Cell& cell, std::span<const uint64_t> records) {
  const Tally tally = in_rounds(records, [&] {
    for (const shard::Probe& probe : std::span(probes_).first(count_)) {
      add_state(cell.done, probe);
      expanded_progress_ += probe.progress;
    }
  });
  cell.end_reading(tally);
  books_.expanded += tally;
}

// For the states of a cell that was split or given, which are all new here.
Tally Holdings::restore(std::span<const uint64_t> records, Node below, bool is_done, Pile* copies) {
  return in_rounds(records, [&] {
    route(below, nullptr);
    for (size_t index = 0; index < count_; ++index) {
      probes_[index].partition = places_[leaves_[index]].cell;
      check_own_work(probes_[index].partition != nullptr, shard::kChangedState);
      if (!probes_[index].aim()) throw std::bad_alloc();
    }
    for (const shard::Probe& probe : std::span(probes_).first(count_)) {
      const shard::Insertion insertion = probe.slice->table.insert(probe.fingerprint);
      if (insertion == shard::Insertion::kNoRoom) throw std::bad_alloc();
      check_own_work(insertion == shard::Insertion::kNew, "a cell has had a state twice");
      auto& cell = static_cast<Cell&>(*probe.partition);
      cell.states_at_birth = ++cell.states;
      is_done ? add_state(cell.done, probe) : add_waiting(cell, probe);
      if (copies != nullptr) copies->add(probe);
    }
  });
}

void Holdings::read(const shard::LevelStates& states, const auto& visit) const {
  shard::LevelReader reader;
  reader.open(states);
  std::vector<uint64_t> room(kRound * steps_.words);
  for (auto records = reader.read(room); !records.empty(); records = reader.read(room)) visit(records);
}

// Afterwards all that waits is in `found`.
void Holdings::rewind(Cell& cell) {
  std::vector<uint64_t> room(kRound * steps_.words);
  while (cell.unread() > 0) {
    cell.end_reading(in_rounds(cell.read(room, steps_.words), [&] {
      for (const shard::Probe& probe : std::span(probes_).first(count_)) add_state(cell.found, probe);
    }));
  }
}

std::unique_ptr<Cell> Holdings::remove(Cell& cell) {
  backlog_ -= cell.backlog();
  places_[cell.number] = {};
  return std::move(cells_[cell.number]);
}

// The states that wait stand for those to come, so they have at least half of the places.
Sample Holdings::sample_of(const Cell& cell, bool by_backlog) {
  std::vector<std::pair<uint64_t, std::vector<uint64_t>>> chosen;
  for (const shard::LevelStates* states : {&cell.found, &cell.done}) {
    if (by_backlog && states == &cell.done) break;
    const uint64_t stride = states->tally().count / (by_backlog ? kSampleStates : kSampleStates / 2) + 1;
    uint64_t next = 0;
    read(*states, [&](std::span<const uint64_t> records) {
      for (; next < records.size(); next += stride * steps_.words) {
        chosen.emplace_back(steps_.fingerprinter.fingerprint(&records[next]).high,
                            std::vector(&records[next], &records[next] + steps_.words));
      }
      next -= records.size();
    });
  }
  std::ranges::sort(chosen);
  Sample sample(steps_, cell.region);
  const uint64_t most_work = steps_.work + kSampleWork;
  for (const auto& [rank, state] : chosen) {
    check_own_work(sample.add_state(state.data()), shard::kChangedState);
    if (steps_.work > most_work) continue;
    try_steps(steps_, state.data(), [&](const uint64_t* successor, shard::Fingerprint, Tag tag) {
      sample.add_step(successor, tag);
    });
  }
  return sample;
}

void Holdings::split(Cell& cell, bool by_backlog) {
  rewind(cell);
  const Sample sample = sample_of(cell, by_backlog);
  const std::vector<Plot> plots =
      sample.divide(sample.size() / (by_backlog ? kPartsByBacklog : kPartsBySize) + 1);
  cell.states_at_birth = cell.states;
  if (plots.size() == 1) return;
  const std::unique_ptr<Cell> old = remove(cell);
  for (const Plot& plot : plots) tree_.follow(old->number, plot.path);
  places_.resize(tree_.size());
  Tally states;
  read(old->done, [&](auto records) { states += restore(records, old->number, true); });
  read(old->found, [&](auto records) { states += restore(records, old->number, false); });
  check_own_work(states == old->visited.live(), shard::kChangedState);
}

bool Holdings::split_a_large_cell() {
  if (large_.empty()) return false;
  Cell* cell = cell_at(large_.back());
  large_.pop_back();
  if (cell != nullptr) split(*cell, false);
  return true;
}

void Holdings::give(Node node, Peer& to) {
  Gift gift{{tree_.path_to(node), to.id}};
  for (const Node leaf : tree_.leaves_of(node)) {
    const Path path = tree_.path_to(leaf);
    gift.leaves.emplace_back(path.begin() + std::ssize(gift.move.path), path.end());
    gift.move.version = std::max(gift.move.version, tree_.version(leaf) + 1);
    if (cell_at(leaf) == nullptr) continue;
    rewind(*cell_at(leaf));
    const std::unique_ptr<Cell> cell = remove(*cell_at(leaf));
    to.account.out.done += cell->done.tally();
    for (shard::LevelStates* states : {&cell->done, &cell->found}) {
      std::vector<std::string>& runs = states == &cell->done ? gift.done : gift.waiting;
      for (size_t piece = 0; piece < states->pieces(); ++piece) states->encode(piece, runs.emplace_back());
      gift.states += states->tally();
      if (post_.keeps) to.kept.take(*states);
    }
  }
  to.account.out.cells += gift.states;
  tree_.apply(gift.move);
  places_.assign(tree_.size(), {});
  post_.send(to, search::encode(Parcel::kGift, gift));
}

Move Holdings::accept(const Gift& gift, Peer& from) {
  const Node node = tree_.follow(kRoot, gift.move.path, self_);
  for (const Path& path : gift.leaves) tree_.follow(node, path, self_);
  apply({&gift.move, 1});
  const auto restore_all = [&](const std::vector<std::string>& runs, bool is_done) {
    Tally total;
    for (const std::string& run : runs) {
      shard::RecordReader(run, steps_.words).read([&](std::span<const uint64_t> records) {
        total += restore(records, node, is_done, is_done && post_.keeps ? &from.trusted : nullptr);
        return true;
      });
    }
    return total;
  };
  const Tally done = restore_all(gift.done, true);
  const Tally states = done + restore_all(gift.waiting, false);
  if (states != gift.states) throw search::Setback{search::Setback::kFailedCheck, "a gift has changed"};
  from.account.in.done += done;
  from.account.in.cells += states;
  return gift.move;
}

}  // namespace ringcheck::cells

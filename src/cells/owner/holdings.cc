#include "cells/owner/holdings.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace ringcheck::cells {
namespace {

constexpr uint64_t kLeastCellStates = 8;
constexpr uint64_t kUsualStateBytes = 48;  // In a cell. A wider state takes about a byte for each word.
constexpr uint64_t kCellsPerMemory = 64;
constexpr uint64_t kLeastCellBytes = 2 << 20;  // The open blocks of smaller ones would fill the memory.
constexpr uint64_t kCellsPerSmallMemory = 12;
// The open blocks of a cell cannot go to disk. So once there are this many, they grow in place of splitting.
constexpr uint64_t kMemoryPerCell = 256 << 10;
constexpr uint64_t kLeastCells = 24;
constexpr uint64_t kMemoryPerSplitState = 256;  // A split of more would take too long.
// About what a split adds, in open blocks and in tables that are less full. It is left out if that is not
// free.
constexpr uint64_t kSplitBytes = 4 * shard::kSegmentBytes;
constexpr uint64_t kSplitBytesPerState = 16;
// A processor fetches only so many lines at once, and would stand still at the prefetch of any more.
constexpr size_t kProbesAhead = 12;
constexpr uint64_t kTurnStates = 8192;
constexpr size_t kMostCandidateBytes = 4 << 20;  // settle() takes them all in one call.
constexpr size_t kMostSentLately = 1 << 17;
constexpr uint64_t kMemoryPerSentLately = 4096;

constexpr size_t kSampleStates = 512;
constexpr size_t kLeastSampleStates = 32;
constexpr size_t kStatesPerSampled = 16;
constexpr uint64_t kSampleWork = 4'000'000;  // As Expansion::work. Further states give no steps.
// No part of a split has more than one in so many of its sample.
constexpr size_t kPartsBySize = 4;
constexpr size_t kPartsOfLargeCells = 8;  // So fewer states are filed twice. Smaller cells cost memory.
constexpr uint64_t kLargeCellStates = 1 << 18;
constexpr size_t kPartsByBacklog = 3;

uint64_t cell_states_for(const MemberConfig& config, size_t words) {
  const uint64_t share = std::max(config.memory_bytes / kCellsPerMemory,
                                  std::min(config.memory_bytes / kCellsPerSmallMemory, kLeastCellBytes));
  const uint64_t bytes = std::min(config.tuning.cell_states * kUsualStateBytes, share);
  return std::max(kLeastCellStates, bytes / std::max<uint64_t>(kUsualStateBytes, words));
}

}  // namespace

Holdings::Holdings(const search::MemberSetup& setup, search::Steps& steps, Books& books, Store& store,
                   Post& post)
    : self_(setup.config.self),
      most_cell_states_(cell_states_for(setup.config, steps.words)),
      most_cells_(std::max(kLeastCells, setup.config.memory_bytes / kMemoryPerCell)),
      most_split_states_(std::max(2 * most_cell_states_, setup.config.memory_bytes / kMemoryPerSplitState)),
      sample_bytes_(sample_bytes(setup.config)),
      steps_(steps),
      books_(books),
      store_(store),
      post_(post),
      tree_(steps.words),
      candidates_(store.file, steps.words,
                  std::min(setup.shard_options().candidate_bytes, kMostCandidateBytes)) {
  sent_lately_.start_level(std::min(most_cell_states_, setup.config.memory_bytes / kMemoryPerSentLately),
                           kMostSentLately);
}

void Holdings::begin(const Bands& bands) {
  bands_ = bands;
  for (uint32_t band = 0; band < bands.count; ++band) tree_.follow(kRoot, bands.path_to(band), self_);
}

void Holdings::apply(std::span<const Move> moves) {
  for (const Move& move : moves) tree_.apply(move, self_);
  places_.assign(tree_.size(), {});
}

std::vector<Node> Holdings::leaves_in(uint32_t band) {
  std::vector<Node> leaves = tree_.leaves_of(node_at(bands_.path_to(band)));
  std::erase_if(leaves, [&](Node leaf) { return !owns(leaf); });
  return leaves;
}

std::vector<Cell*> Holdings::live_cells() const {
  std::vector<Cell*> cells;
  for (const std::unique_ptr<Cell>& cell : cells_) {
    if (cell && !cell->is_retired) cells.push_back(cell.get());
  }
  return cells;
}

bool Holdings::has_all_logs() const { return std::ranges::none_of(live_cells(), &Cell::is_pinned); }

uint32_t Holdings::bands_up_to_last(bool Cell::* flag) const {
  uint32_t bands = 0;
  for (const std::unique_ptr<Cell>& cell : cells_)
    bands = std::max(bands, cell && *cell.*flag ? cell->band + 1 : 0);
  return bands;
}

uint64_t Holdings::backlog() const {
  return std::reduce(backlogs_.begin(), backlogs_.begin() + std::min(due_bands, bands_.count));
}

uint64_t Holdings::backlog_ahead() const {
  return std::reduce(backlogs_.begin(), backlogs_.end()) - backlog();
}

uint32_t Holdings::least_band() const {
  uint32_t band = 0;
  while (band < bands_.count && backlogs_[band] == 0) ++band;
  return band;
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
    check_own_work(progress >= bands_.low, "a state lies below the line of its lap");
    bands_of_[index] = bands_.of(progress);
  }
}

Sums Holdings::in_rounds(std::span<const uint64_t> records, const auto& act) {
  Sums total;
  for (; !records.empty(); records = records.subspan(count_ * steps_.words)) {
    hash(records.first(std::min(records.size(), kRound * steps_.words)));
    for (size_t index = 0; index < count_; ++index)
      total.of_band[bands_of_[index]] += probes_[index].fingerprint.tally(probes_[index].progress);
    act();
  }
  return total;
}

Sums Holdings::sums_of(std::span<const uint64_t> records) {
  return in_rounds(records, [] {});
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
    places_[leaf].peer = &post_.peer(tree_.owner(leaf));
    return;
  }
  cells_.resize(tree_.size());
  if (!cells_[leaf]) {
    const Region region(tree_.path_to(leaf));
    cells_[leaf] = std::make_unique<Cell>(leaf, region, bands_.of(region.least_progress()), store_);
    cells_[leaf]->last_turn = turns_;
  }
  places_[leaf].cell = cells_[leaf].get();
}

[[gnu::always_inline]] inline void Holdings::add_waiting(Cell& cell, const shard::Probe& probe) {
  add_state(cell.found, probe);
  ++backlogs_[cell.band];
  if (cell.is_queued) return;
  cell.is_queued = true;
  queues_[cell.band].push_back(cell.number);
}

[[gnu::always_inline]] inline void Holdings::insert(const shard::Probe& probe) {
  auto& cell = static_cast<Cell&>(*probe.partition);
  const shard::Insertion insertion = probe.slice->table.insert(probe.fingerprint);
  if (insertion == shard::Insertion::kPresent) return;
  if (insertion == shard::Insertion::kNoRoom) throw std::bad_alloc();
  books_.inserted.of_band[cell.band] += probe.fingerprint.tally(probe.progress);
  add_waiting(cell, probe);
  if (++cell.states == std::max(most_cell_states_, cell.states_at_birth * 3 / 2))
    large_.push_back(cell.number);
}

void Holdings::settle() {
  Tally decided;
  while (!candidates_.empty()) {
    for (const shard::Probe& probe : candidates_.decide()) {
      insert(probe);
      decided += probe.fingerprint.tally(probe.progress);
    }
  }
  check_own_work(decided + candidates_.take_repeats() == unsettled_.total(), shard::kChangedState);
  books_.probed += std::exchange(unsettled_, {});
}

void Holdings::probe(Sums* spared) {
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
  const auto aim = [&](uint32_t index) {
    if (!places_[leaves_[index]].cell->is_retired && !probes_[index].aim()) throw std::bad_alloc();
  };
  std::ranges::for_each(std::span(here).first(std::min(staying, kProbesAhead)), aim);
  for (const uint32_t index : leaving) sent_lately_.prefetch(probes_[index].fingerprint);
  for (size_t turn = 0; turn < staying; ++turn) {
    if (turn + kProbesAhead < staying) aim(here[turn + kProbesAhead]);
    const uint32_t index = here[turn];
    const shard::Probe& probe = probes_[index];
    const bool is_retired = static_cast<Cell&>(*probe.partition).is_retired;
    if (!is_retired && probe.may_be_on_disk()) [[unlikely]] {
      candidates_.add(probe);
      unsettled_.of_band[bands_of_[index]] += probe.fingerprint.tally(probe.progress);
      continue;
    }
    books_.probed.of_band[bands_of_[index]] += probe.fingerprint.tally(probe.progress);
    if (!is_retired) insert(probe);
  }
  if (candidates_.due()) settle();
  for (const uint32_t index : leaving) {
    const shard::Probe& probe = probes_[index];
    if (spared != nullptr && sent_lately_.holds(probe.fingerprint)) {
      spared->of_band[bands_of_[index]] += probe.fingerprint.tally(probe.progress);
      continue;
    }
    sent_lately_.add(probe.fingerprint);
    post_.add(*places_[leaves_[index]].peer, probe, bands_of_[index]);
  }
}

Sums Holdings::file_successors(std::span<const uint64_t> records, const Cell* from, shard::Progress least) {
  const Sums made = in_rounds(records, [&] {
    Tag least_tag = UINT64_MAX;
    for (const Tag tag : std::span(tags_).first(count_)) least_tag = std::min(least_tag, tag);
    check_own_work(progress_in(least_tag) >= least, "a successor has less progress than the state before it");
    route(kRoot, from);
    probe(&books_.spared);
  });
  books_.made += made;
  return made;
}

// A state that has come back, or is filed again, is never spared: it may be the very one that was sent.
Sums Holdings::file(std::span<const uint64_t> records) {
  store_.keep_up();
  return in_rounds(records, [&] {
    route(kRoot, nullptr);
    probe(nullptr);
  });
}

Cell& Holdings::next_cell() {
  for (std::deque<Node>& queue = queues_.at(least_band());;) {
    check_own_work(!queue.empty(), shard::kChangedState);
    Cell* cell = cell_at(queue.front());
    const bool has_work = cell != nullptr && cell->backlog() > 0;
    if (has_work && turn_states_ < kTurnStates) return *cell;
    turn_states_ = 0;
    if (has_work) queue.push_back(queue.front());
    if (cell != nullptr) cell->is_queued = has_work;
    queue.pop_front();
  }
}

std::span<uint64_t> Holdings::begin_batch(Cell& cell, std::span<uint64_t> room) {
  const std::span<uint64_t> records = cell.read(room, steps_.words);
  backlogs_[cell.band] -= records.size() / steps_.words;
  cell.last_turn = ++turns_;
  turn_states_ += records.size() / steps_.words;
  return records;
}

Sums Holdings::look_up(Cell& cell, std::span<const uint64_t> records) {
  return in_rounds(records, [&] {
    for (shard::Probe& probe : std::span(probes_).first(count_)) {
      probe.partition = &cell;
      check_own_work(probe.aim(), shard::kChangedState);
    }
    for (const shard::Probe& probe : std::span(probes_).first(count_))
      check_own_work(probe.slice->table.holds(probe.fingerprint) || probe.may_be_on_disk(),
                     shard::kChangedState);
  });
}

void Holdings::end_batch(Cell& cell, const Sums& expanded) {
  cell.end_reading(expanded.total());
  books_.expanded += expanded;
}

Sums Holdings::restore(std::span<const uint64_t> records, Node below, bool is_done) {
  store_.keep_up();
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
      if (!is_done) add_waiting(cell, probe);
      if (is_done && !cell.is_pinned) cell.done.add(probe.record);
    }
  });
}

void Holdings::read(shard::LevelStates& states, const auto& visit, bool uses_up) const {
  shard::LevelReader reader;
  reader.open(states);
  std::vector<uint64_t> room(kRound * steps_.words);
  for (auto records = reader.read(room); !records.empty(); records = reader.read(room)) {
    if (uses_up) states.release_read(reader);
    visit(records);
  }
}

void Holdings::read(Pile& pile, const auto& visit) const {
  pile.seal();
  std::string run;
  for (Pile::Place at; pile.read_run(at, run);) for_records(run, steps_.words, visit);
}

void Holdings::rewind(Cell& cell) {
  Tally before;
  const auto share_out = [&](auto records) {
    in_rounds(records, [&] {
      for (const shard::Probe& probe : std::span(probes_).first(count_)) {
        if (before.count == cell.expanded) {
          add_state(cell.found, probe);
        } else {
          cell.done.add(probe.record);
          before += probe.fingerprint.tally(probe.progress);
        }
      }
    });
  };
  read(cell.frontier, share_out, true);
  check_own_work(before == cell.passed, shard::kChangedState);
  cell.forget_frontier();
}

std::unique_ptr<Cell> Holdings::remove(Cell& cell) {
  overflow_.forget_slices();
  backlogs_[cell.band] -= cell.backlog();
  places_[cell.number] = {};
  return std::move(cells_[cell.number]);
}

// The states that wait stand for those to come, so they have at least half of the places.
Sample Holdings::sample_of(Cell& cell, bool by_backlog) {
  std::vector<std::pair<uint64_t, std::vector<uint64_t>>> chosen;
  const auto choose = [&](auto& states, uint64_t stride) {
    uint64_t next = 0;
    read(states, [&](std::span<const uint64_t> records) {
      for (; next < records.size(); next += stride * steps_.words) {
        chosen.emplace_back(steps_.fingerprinter.fingerprint(&records[next]).high,
                            std::vector(&records[next], &records[next] + steps_.words));
      }
      next -= records.size();
    });
  };
  const size_t most = std::clamp<size_t>(cell.states / kStatesPerSampled, kLeastSampleStates, kSampleStates);
  const size_t places = by_backlog ? most : most / 2;
  choose(cell.found, cell.backlog() / places + 1);
  if (!by_backlog) choose(cell.done, cell.done.size() / places + 1);
  std::ranges::sort(chosen);
  Sample sample(steps_, cell.region, sample_bytes_);
  const uint64_t most_work = steps_.work + kSampleWork;
  for (const auto& [rank, state] : chosen) {
    check_own_work(sample.add_state(state.data()), shard::kChangedState);
    if (steps_.work > most_work) continue;
    try_steps(steps_, state.data(), [&](const uint64_t* successor, shard::Fingerprint, Tag tag) {
      sample.add_step(successor, tag);
    });
    check_own_work(steps_.fingerprinter.fingerprint(state.data()).high == rank, shard::kChangedState);
  }
  return sample;
}

// What is not sealed is outside the arena.
void Holdings::seal_logs(Node below) {
  for (const Node leaf : tree_.leaves_of(below)) {
    if (Cell* cell = cell_at(leaf)) cell->done.seal();
  }
}

void Holdings::split(Cell& cell, bool by_backlog) {
  store_.keep_up();
  if (cell.is_pinned || cell.states > most_split_states_) return;
  if (store_.arena.crowded() && !store_.arena.reserve(kSplitBytes + kSplitBytesPerState * cell.states)) {
    cell.states_at_birth = cell.states;
    return;
  }
  settle();
  rewind(cell);
  const Sample sample = sample_of(cell, by_backlog);
  const size_t parts = by_backlog                        ? kPartsByBacklog
                       : cell.states >= kLargeCellStates ? kPartsOfLargeCells
                                                         : kPartsBySize;
  const std::vector<Plot> plots = sample.divide(sample.size() / parts + 1);
  cell.states_at_birth = cell.states;
  if (plots.size() == 1) return;
  const std::unique_ptr<Cell> old = remove(cell);
  for (const Plot& plot : plots) tree_.follow(old->number, plot.path);
  places_.resize(tree_.size());
  const Tally before = old->tally();
  old->visited.retire(UINT32_MAX);
  Sums states;
  for (std::vector<uint64_t> room(kRound * steps_.words); old->done.size() > 0;)
    states += restore(old->done.read(room), old->number, true);
  read(old->found, [&](auto records) { states += restore(records, old->number, false); }, true);
  check_own_work(states.total() == before, shard::kChangedState);
  seal_logs(old->number);
}

bool Holdings::split_a_large_cell() {
  if (large_.empty()) return false;
  Cell* cell = cell_at(large_.back());
  large_.pop_back();
  if (cell == nullptr || cell->is_pinned) return true;
  if (live_cells().size() < most_cells_) {
    split(*cell, false);
  } else {
    cell->states_at_birth = cell->states;  // So it comes up again once it has grown.
  }
  return true;
}

void Holdings::retire(Cell& cell) {
  settle();
  overflow_.forget_slices();
  cell.retire();
  books_.retired += tree_.territory(cell.number);
}

void Holdings::inherit(std::span<const SavedLeaf> leaves) {
  places_.assign(tree_.size(), {});
  for (const SavedLeaf& saved : leaves) {
    tree_.apply({saved.path, self_, 1});
    places_.resize(tree_.size());
    if (!saved.retired) continue;
    const Node leaf = tree_.follow(kRoot, saved.path);
    resolve(leaf);
    cells_[leaf]->visited.add_retired(*saved.retired);
    cells_[leaf]->states = saved.retired->count;
    cells_[leaf]->retire();
  }
}

void Holdings::for_runs(Cell& cell, const std::function<void(std::string_view, bool)>& visit) {
  rewind(cell);
  check_own_work(cell.done.size() + cell.found.tally().count == cell.tally().count, shard::kChangedState);
  cell.done.seal();
  std::string run;
  for (Pile::Place at; cell.done.read_run(at, run);) visit(run, true);
  for (size_t piece = 0; piece < cell.found.pieces(); ++piece) {
    run.clear();
    cell.found.encode(piece, run);
    visit(run, false);
  }
}

void Holdings::give(Node node, Peer& to) {
  settle();
  Gift gift{{tree_.path_to(node), to.id}};
  uint64_t waiting = 0;
  for (const Node leaf : tree_.leaves_of(node)) {
    const Path path = tree_.path_to(leaf);
    gift.leaves.emplace_back(path.begin() + std::ssize(gift.move.path), path.end());
    gift.move.version = std::max(gift.move.version, tree_.version(leaf) + 1);
    if (cell_at(leaf) == nullptr) continue;
    const std::unique_ptr<Cell> cell = remove(*cell_at(leaf));
    for_runs(*cell, [&](std::string_view run, bool is_done) {
      (is_done ? gift.done : gift.waiting).emplace_back(run);
    });
    const Tally states = cell->tally();
    const Tally done = states - cell->found.tally();
    gift.states += states;
    to.account.out.done.of_band[cell->band] += done;
    to.account.out.cells.of_band[cell->band] += states;
    waiting += cell->found.tally().count;
    if (post_.keeps()) to.vouched.take(cell->done);
  }
  tree_.apply(gift.move);
  places_.assign(tree_.size(), {});
  post_.send(to, Parcel::kGift, {}, search::encode(gift));
  // The cells have been freed by now. If the copy still has no room, it goes with all the others.
  try {
    for (const std::string& run : gift.waiting) {
      store_.keep_up();
      if (post_.keeps() || to.is_lost) to.kept.add(run, std::exchange(waiting, 0));
    }
  } catch (const std::bad_alloc&) {
    if (to.is_lost || !post_.stop_keeping()) throw;
  }
}

void Holdings::receive(std::string_view states, Peer& from) {
  search::Reader reader(states);
  Tally sent;
  Sums got;
  reader(sent);
  shard::RecordReader(reader.rest(), steps_.words).read([&](std::span<const uint64_t> records) {
    got += file(records);
    return true;
  });
  if (got.total() != sent)
    throw search::Setback{search::Setback::kFailedCheck, "states have changed on their way"};
  from.account.in.successors += got;
}

Move Holdings::accept(std::string_view bytes, Peer& from) {
  std::optional<Gift> decoded = search::decode<Gift>(bytes);
  if (!decoded) throw search::Setback{search::Setback::kFailedCheck, "a gift is malformed"};
  Gift& gift = *decoded;
  gift.move.owner = self_;  // It may be the heir of the one that was meant.
  const Node node = tree_.follow(kRoot, gift.move.path, self_);
  for (const Path& path : gift.leaves) tree_.follow(node, path, self_);
  apply({&gift.move, 1});
  const auto restore_all = [&](const std::vector<std::string>& runs, bool is_done) {
    Sums total;
    for (const std::string& run : runs) {
      const uint64_t before = total.total().count;
      for_records(run, steps_.words, [&](auto records) { total += restore(records, node, is_done); });
      if (is_done && (post_.keeps() || from.is_lost)) from.trusted.add(run, total.total().count - before);
    }
    return total;
  };
  const Sums done = restore_all(gift.done, true);
  Sums states = restore_all(gift.waiting, false);
  states += done;
  seal_logs(node);
  if (states.total() != gift.states)
    throw search::Setback{search::Setback::kFailedCheck, "a gift has changed"};
  from.account.in.done += done;
  from.account.in.cells += states;
  return gift.move;
}

}  // namespace ringcheck::cells

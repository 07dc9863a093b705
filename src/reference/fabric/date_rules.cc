// The dates by which a dependency or a lock rules out old values under `cpu = arm`. See merge/dates.h.
#include <algorithm>
#include <set>
#include <span>
#include <utility>

#include "reference/fabric/rules.h"

namespace ringcheck::rules {
namespace {

uint32_t* cell_of(const Fabric& fabric, const std::map<uint32_t, uint32_t>& firsts, ThreadState& thread,
                  uint32_t address) {
  const uint32_t array = fabric.array_of(address);
  if (!firsts.contains(array)) return nullptr;
  return &thread.dates[firsts.at(array) + address - fabric.program().arrays[array].first];
}

// All that are no losses.
std::vector<uint32_t*> births_of(const Dates& dates, ThreadState& thread) {
  std::vector<uint32_t*> births;
  births.reserve(thread.dates.size() + thread.old_values.size());
  for (uint32_t& date : std::span(thread.dates).subspan(dates.answers)) births.push_back(&date);
  for (OldValue& old : thread.old_values) births.push_back(&old.born);
  return births;
}

std::vector<uint32_t*> losses_of(const Dates& dates, ThreadState& thread) {
  std::vector<uint32_t*> losses;
  losses.reserve(dates.answers + thread.old_values.size());
  for (uint32_t& date : std::span(thread.dates).first(dates.answers)) losses.push_back(&date);
  for (OldValue& old : thread.old_values) losses.push_back(&old.lost);
  std::erase_if(losses, [](const uint32_t* date) { return *date == 0; });
  return losses;
}

}  // namespace

uint32_t* birth_of(const Move& move, uint32_t thread, uint32_t address) {
  return cell_of(move.fabric, move.fabric.stale().dates(thread).born, move.state.threads[thread], address);
}

uint32_t* last_write_of(const Move& move, uint32_t thread, uint32_t address) {
  return cell_of(move.fabric, move.fabric.stale().dates(thread).written, move.state.threads[thread], address);
}

void date_write(const Move& move, uint32_t thread, uint32_t address, uint32_t date, bool is_birth) {
  for (uint32_t* cell :
       {last_write_of(move, thread, address), is_birth ? birth_of(move, thread, address) : nullptr}) {
    if (cell != nullptr) *cell = date;
  }
}

uint32_t latest_date(const ThreadState& thread) {
  uint32_t latest = 0;
  for (const OldValue& old : thread.old_values) latest = std::max({latest, old.lost, old.born});
  for (const uint32_t date : thread.dates) latest = std::max(latest, date);
  return latest;
}

uint32_t date_of_operands(const Fabric& fabric, const State& state, uint32_t thread, int64_t element) {
  const Dates& dates = fabric.stale().dates(thread);
  if (dates.empty()) return 0;
  const Instruction& at = fabric.instruction(state, thread);
  std::set<uint32_t> all;
  for (const uint32_t date : at.after) {
    const bool is_array = fabric.program().threads[thread].dates[date] > 1;
    all.insert(state.threads[thread].dates[dates.of_variables[date] + (is_array ? element : 0)]);
  }
  return all.empty() ? 0 : gives_earliest_date(at) ? *all.begin() : *all.rbegin();
}

void date_result(const Move& move, uint32_t thread, uint32_t date, int64_t element) {
  const Dates& dates = move.fabric.stale().dates(thread);
  const Instruction& at = move.fabric.instruction(move.state, thread);
  if (dates.empty() || at.date == kNone) return;
  std::fill_n(move.state.threads[thread].dates.begin() + dates.of_variables[at.date] + element,
              at.index == kNone ? move.program.threads[thread].dates[at.date] : 1, date);
}

bool check_old_answer(const Move& move, uint32_t thread, int64_t element) {
  const Dates& dates = move.fabric.stale().dates(thread);
  const Instruction& at = move.fabric.instruction(move.state, thread);
  ThreadState& self = move.state.threads[thread];
  uint32_t& lost = self.dates[dates.of_variables[at.date] + element];
  if (at.code == Code::kOutdated) return lost <= date_of_operands(move.fabric, move.state, thread);
  uint32_t latest = 0;
  for (const uint32_t* date : births_of(dates, self)) latest = std::max(latest, *date);
  return std::exchange(lost, latest + 1) <= latest;
}

// A lock is taken no sooner than the thread's own release of any other is visible.
void date_release(const Move& move, uint32_t thread, uint32_t lock, uint32_t writer) {
  ThreadState& self = move.state.threads[thread];
  for (const auto& [array, cell] : move.fabric.stale().dates(thread).born) {
    if (array == lock || (thread == writer && move.program.arrays[array].is_lock)) {
      self.dates[cell] = latest_date(self);
    }
  }
}

void end_values_lost_before_release(const Move& move, uint32_t thread, uint32_t lock) {
  if (const uint32_t* released = birth_of(move, thread, lock)) {
    std::erase_if(move.state.threads[thread].old_values,
                  [&](const OldValue& old) { return old.is_lost_by(*released); });
  }
}

void renumber_dates(const Move& move, uint32_t thread) {
  const Dates& dates = move.fabric.stale().dates(thread);
  ThreadState& self = move.state.threads[thread];
  if (dates.empty()) return;
  for (uint32_t date = 0; date < dates.live.size(); ++date) {
    if (dates.live[date][self.pc]) continue;
    std::fill_n(self.dates.begin() + dates.of_variables[date], move.program.threads[thread].dates[date], 0);
  }
  for (const Dates::Barred& barred : dates.barred) {
    std::erase_if(self.old_values, [&](const OldValue& old) {
      return barred.places[self.pc] && move.fabric.array_of(old.address) == barred.array &&
             old.is_lost_by(self.dates[dates.born.at(barred.lock)]);
    });
  }
  const std::vector<uint32_t*> births = births_of(dates, self);
  const std::vector<uint32_t*> losses = losses_of(dates, self);
  std::set<uint32_t> last_losses;  // Before each birth.
  for (const uint32_t* date : births) {
    uint32_t last = 0;
    for (const uint32_t* lost : losses) last = std::max(last, *lost <= *date ? *lost : 0);
    if (last != 0) last_losses.insert(last);
  }
  for (uint32_t* date : births) *date = std::distance(last_losses.begin(), last_losses.upper_bound(*date));
  for (uint32_t* lost : losses)
    *lost = 1 + std::distance(last_losses.begin(), last_losses.lower_bound(*lost));
}

}  // namespace ringcheck::rules

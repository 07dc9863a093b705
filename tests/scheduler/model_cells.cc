// What a proof by cells costs as its group changes and fills, after the runs in journal/the-real-night.md.
#include <algorithm>
#include <cmath>

#include "scheduler/model_fleet.h"

namespace ringcheck::fleet {
namespace {

constexpr double kStepS = ModelFleet::kStepMs / 1000.0;
constexpr double kFullBytes = 2.6e9;        // Of a member with 3 GiB.
constexpr double kLossPerDoubling = 0.03;   // Of the group,
constexpr double kLossPerMember = 4e-4;     // and for its leader's news.
constexpr double kSpeedWithOneFull = 0.7;   // All then keep to the lowest band.
constexpr double kSpeedWithAllFull = 0.35;  // Their tables are on disk.
constexpr double kRestoreS = 1.5;
constexpr double kRestoreSPerByte = 1e-8;
constexpr double kYoungS = 0.3;

// For each state that has been searched.
double live_bytes(const ModelFleet::Search& search) {
  const ModelJob& job = search.job;
  return job.bytes_per_state * std::min(1.0, job.live_share * job.states / (search.states + 1));
}

// Their states are searched again or handed over, whichever is sooner.
void drop_leavers(ModelFleet::Search& search) {
  double states = 0;
  const auto leavers = static_cast<double>(std::erase_if(search.held, [&](const auto& member) {
    const bool leaves = std::ranges::count(search.assignment.members, member.first) == 0;
    states += leaves ? member.second : 0;
    return leaves;
  }));
  if (leavers == 0) return;
  ++search.rewinds;
  const auto stayers = static_cast<double>(search.active);
  const double redo_s = states / search.job.states_per_second / stayers;
  const double restore_s = kRestoreS + kRestoreSPerByte * live_bytes(search) *
                                           (search.states / (stayers + leavers)) *
                                           (1 + std::max(1.0, leavers / stayers));
  if (redo_s < restore_s) {
    search.states -= std::min(states, search.states);
    return;
  }
  search.pause_s += restore_s;
  search.first_members = search.active;
  for (auto& [member, held] : search.held) held += states / static_cast<double>(search.held.size());
}

}  // namespace

// Gives the cores' worth that goes into searching. Full members take no more states while others have room.
double ModelFleet::search_cells(Search& search, const std::map<MemberId, double>& cores) {
  if (static_cast<double>(now_ms_ - search.submitted_ms) < 1000 * search.job.lead_in_s) return 0;
  drop_leavers(search);
  const auto size = static_cast<double>(search.active);
  if (search.active >= 2 * search.first_members &&
      search.states / search.job.states_per_second < size * kYoungS) {
    search.first_members = search.active;
    search.states = 0;
    search.held.clear();
    search.pause_s = kYoungS;
  }
  search.pause_s = std::max(search.pause_s - kStepS, 0.0);
  if (search.pause_s > 0 || cores.empty()) return 0;
  double all = 0;
  std::vector<MemberId> roomy;
  for (const auto& [member, core] : cores) {
    all += core;
    if (search.held[member] * live_bytes(search) < kFullBytes) roomy.push_back(member);
  }
  all *= roomy.empty() ? kSpeedWithAllFull : roomy.size() < cores.size() ? kSpeedWithOneFull : 1;
  all /= 1 + kLossPerDoubling * std::log2(size) + kLossPerMember * size;
  if (roomy.empty()) roomy = search.assignment.members;
  for (const MemberId member : roomy)
    search.held[member] += all * search.job.states_per_second * kStepS / static_cast<double>(roomy.size());
  return all;
}

// As cells/leader/leader_status.cc.
void ModelFleet::describe_cells(Search& search) {
  const ModelJob& job = search.job;
  MemberStatus& status = search.status;
  const double progress = job.messages * std::pow(search.states / job.states, 1 / job.progress_power);
  status.ahead_s =
      search.states / job.states_per_second * std::min((job.messages - progress) / (progress + 1), 8.0);
  search.most_ahead_s = std::max(search.most_ahead_s, status.ahead_s);
  status.useful_members = 1 + static_cast<uint32_t>(2 * search.most_ahead_s);
  status.state_s = search.states > 0 ? search.cost_error / job.states_per_second : 0;
  status.group_memory_bytes = static_cast<uint64_t>(search.states * live_bytes(search));
  if (search.most_ahead_s == 0) status.by = SearchBy::kLevels;
}

}  // namespace ringcheck::fleet

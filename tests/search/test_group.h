// Members of one job in one thread, on a seeded network and clock. The test plays the scheduler.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <utility>
#include <vector>

#include "cells/make_member.h"
#include "search/member.h"
#include "search/memory_disk.h"
#include "support/memory_scratch.h"

namespace ringcheck {

// Small enough that a few thousand states meet every path.
inline MemberConfig small_config() {
  return {.identity = "test",
          .memory_bytes = 256 << 20,
          .tuning = {.probe_after_us = 4'000,
                     .suspect_after_us = 200'000,
                     .balance_gap_us = 50'000,
                     .lend_after_us = 1'000'000'000,
                     .large_states = 300,
                     .waypoint_buffer_bytes = 1'000,
                     .partitions = 16,
                     .batch_bytes = 300,
                     .direct_members = 32,
                     .direct_states = UINT32_MAX,
                     .claim_states = 1,
                     .claim_successors = 0,
                     .slice_states = 32,
                     .checkpoint_us = 1'000,
                     .checkpoint_us_per_byte = 0.001,
                     .least_losses_per_worker_s = 50}};
}

// As in a fleet that has lost no worker.
inline MemberConfig calm_config() {
  MemberConfig config = small_config();
  config.tuning.least_losses_per_worker_s = SearchTuning{}.least_losses_per_worker_s;
  return config;
}

class TestGroup {
 public:
  static constexpr uint64_t kTickUs = 500;

  TestGroup(std::shared_ptr<const Model> model, MemberConfig config, uint64_t seed = 1)
      : random(seed), config(std::move(config)), model_(std::move(model)) {}

  // Starts a worker process, on a new disk unless given one.
  MemberId start(std::shared_ptr<MemoryDisk> disk = std::make_shared<MemoryDisk>()) {
    config.self = random() | 1;
    auto& node = nodes_[config.self] = std::make_unique<Node>(*this, config.self, std::move(disk));
    node->member = make_member(model_, config,
                               MemberEnvironment{node.get(), node->disk.get(), node.get(), scratch.get()});
    return config.self;
  }

  void add_members(size_t count) {
    for (size_t added = 0; added < count; ++added) {
      assignment.members.push_back(start());
    }
  }

  // Ends the process and takes it off the list, without telling anybody yet. Returns its disk.
  std::shared_ptr<MemoryDisk> kill(MemberId id) {
    std::shared_ptr<MemoryDisk> disk = nodes_.at(id)->disk;
    nodes_.erase(id);
    unlist(id);
    return disk;
  }

  void unlist(MemberId id) {
    std::erase(assignment.members, id);
    std::erase(assignment.leaving, id);
  }

  // Sends `assignment` under a new term. Each worker gets it after a delay of its own.
  void assign() {
    ++assignment.term;
    if (std::ranges::count(assignment.members, assignment.leader) == 0) {
      assignment.leader = assignment.members[random() % assignment.members.size()];
    }
    for (const auto* list : {&assignment.members, &assignment.leaving}) {
      for (const MemberId id : *list) {
        later(id, [copy = assignment](SearchMember& member) { member.assign(copy); });
      }
    }
  }

  void tick() {
    now_us += kTickUs;
    while (!events_.empty() && events_.begin()->first <= now_us) {
      const auto [to, act] = std::move(events_.extract(events_.begin()).mapped());
      if (nodes_.contains(to)) {
        act(member(to));
      }
    }
    for (auto& [id, node] : nodes_) {
      if (now_us >= node->asleep_until_us) {
        const uint64_t reads = scratch ? scratch->reads.load() : 0;
        const uint64_t sent = sent_bytes;
        working_ = node.get();
        const bool worked = node->member->work();
        most_reads_in_a_step = std::max<uint64_t>(most_reads_in_a_step, scratch ? scratch->reads - reads : 0);
        most_bytes_in_a_step = std::max(most_bytes_in_a_step, sent_bytes - sent);
        node->asleep_until_us = worked ? now_us + node->slowness * kTickUs : 0;
      }
    }
  }

  // Ticks until the condition holds or the job ends. False if it takes a simulated minute.
  bool run_until(const std::function<bool()>& condition) {
    for (const uint64_t end_us = now_us + 60'000'000; now_us < end_us; tick()) {
      if (leader().outcome() || condition()) {
        return true;
      }
    }
    return false;
  }
  bool run_for(uint64_t time_us) {
    return run_until([this, end_us = now_us + time_us] { return now_us >= end_us; });
  }
  bool run_to_level(uint32_t level) {
    return run_until([&] { return leader().status().level >= level; });
  }
  SearchOutcome finish() {
    run_until([] { return false; });
    return leader().outcome().value_or(leader().partial_outcome("the test timed out"));
  }

  SearchMember& member(MemberId id) { return *nodes_.at(id)->member; }
  SearchMember& leader() { return member(assignment.leader); }
  MemoryDisk& disk(MemberId id) { return *nodes_.at(id)->disk; }
  MemberId any_member() { return assignment.members[random() % assignment.members.size()]; }
  void pause(MemberId id, uint64_t time_us) { nodes_.at(id)->asleep_until_us = now_us + time_us; }
  void spend(uint64_t time_us) { working_->clock_us += time_us; }  // Within a member's work().
  MemberId working() const { return working_->id; }                // Likewise.
  void slow_down(MemberId id, uint32_t times) { nodes_.at(id)->slowness = times; }
  void throttle(MemberId id, uint64_t us_per_byte) {
    nodes_.at(id)->us_per_byte = us_per_byte;
  }  // What it is sent.

  std::mt19937_64 random;
  std::unique_ptr<MemoryScratch> scratch;  // If set, all members that start overflow to it.
  MemberConfig config;                     // For the workers started from now on.
  Assignment assignment;
  uint64_t now_us = 1;
  uint64_t max_delay_us = 0;
  uint32_t mishap_percent = 0;  // Of messages: as many are lost, as many repeated, and as many damaged.
  std::set<std::pair<MemberId, MemberId>> cuts;
  // May change a message, as its sender's memory might.
  std::function<void(MemberId from, MemberId to, Message&)> tamper;
  uint64_t messages = 0;
  uint64_t sent_bytes = 0;
  uint64_t most_reads_in_a_step = 0;  // Of `scratch`, in one call of Member::work().
  uint64_t most_bytes_in_a_step = 0;  // Sent.

 private:
  struct Node : MemberNetwork, MemberClock {
    Node(TestGroup& group, MemberId id, std::shared_ptr<MemoryDisk> disk)
        : group(group), id(id), disk(std::move(disk)) {}

    void send(MemberId to, Message message) override { group.carry(id, to, std::move(message)); }
    // Each reading is later than the last within a tick, so that a member can time its work.
    uint64_t now_us() override { return clock_us = std::max(clock_us + 10 * slowness, group.now_us); }

    TestGroup& group;
    MemberId id;
    std::shared_ptr<MemoryDisk> disk;
    std::unique_ptr<SearchMember> member;
    uint64_t clock_us = 0;
    uint64_t asleep_until_us = 0;
    uint32_t slowness = 1;
    uint64_t us_per_byte = 0;
    uint64_t link_free_us = 0;
  };

  void later(MemberId to, std::function<void(SearchMember&)> act) {
    events_.emplace(now_us + random() % (max_delay_us + 1), std::pair{to, std::move(act)});
  }

  void carry(MemberId from, MemberId to, Message message) {
    ++messages;
    if (tamper) tamper(from, to, message);
    sent_bytes += message->size();
    const auto mishap = [&] { return random() % 100 < mishap_percent; };
    if (cuts.contains({from, to}) || mishap()) {
      return;
    }
    if (mishap()) {
      std::string damaged = *message;
      damaged[random() % damaged.size()] ^= 16;
      message = std::make_shared<const std::string>(std::move(damaged));
    }
    if (const auto found = nodes_.find(to); found != nodes_.end() && found->second->us_per_byte > 0) {
      Node& node = *found->second;
      node.link_free_us = std::max(node.link_free_us, now_us) + node.us_per_byte * message->size();
      events_.emplace(node.link_free_us, std::pair{to, [from, message](SearchMember& member) {
                                                     member.receive(from, message);
                                                   }});
      return;
    }
    for (int copies = mishap() ? 2 : 1; copies > 0; --copies) {
      later(to, [from, message](SearchMember& member) { member.receive(from, message); });
    }
  }

  std::shared_ptr<const Model> model_;
  Node* working_ = nullptr;
  std::map<MemberId, std::unique_ptr<Node>> nodes_;
  std::multimap<uint64_t, std::pair<MemberId, std::function<void(SearchMember&)>>> events_;
};

}  // namespace ringcheck

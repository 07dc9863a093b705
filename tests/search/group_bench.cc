// Projects how long one job takes on a group of one-core workers, using one core itself.
//
// Real members search a real variant. Each has a clock of its own, which advances by the processor time that
// it really uses, plus a stated cost for each message; the member whose clock is earliest runs next. So the
// result includes imbalance, barriers, logs and recovery, and hardly depends on what else the machine is
// doing. Disks are in memory, and the scheduler replaces a lost worker after a fixed delay.
//
// With --state-ns, expanded states are counted in place of processor time, so that runs repeat exactly. A
// small job can then stand for one with --scale times the states in each level.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <limits>
#include <map>
#include <random>
#include <set>
#include <utility>

#include "cells/make_member.h"
#include "compiler/compile.h"
#include "job/final_progress.h"
#include "language/frontend.h"
#include "search/links/frame.h"
#include "search/memory_disk.h"
#include "support/meddled_model.h"
#include "support/proof_reductions.h"

namespace ringcheck {
namespace {

constexpr double kLatencyUs = 1'000;
constexpr double kSpellUs = 200'000;
constexpr double kIdleUs = 20'000;
constexpr double kCountedTurnUs = 10;
constexpr size_t kFixedMessageBytes = 90;  // Its mean header and report, which --scale leaves as they are.
constexpr double kTrialUs = 1e6;

struct BenchOptions {
  uint32_t members = 8;
  MemberConfig config;
  // Each end pays half of these. A move between small machines costs about that much a byte, and bare traffic
  // a third of it.
  double message_us = 100;
  double byte_ns = 14;
  bool disks = true;
  bool verbose = false;
  double sample_s = 0;
  double loss_gap_s = 0;
  uint64_t loss_at_states = 0;
  uint64_t double_at_states = 0;
  double replace_s = 0.02;
  double slowness = 1;
  double spread = 1;
  double jitter = 1;
  double state_ns = 0;
  uint32_t scale = 1;
  double recruit_s = 0;
  uint64_t seed = 1;
};

double processor_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

struct CountingDisk : MemoryDisk {
  bool append(const std::string& name, std::string_view bytes) override {
    *written_bytes += bytes.size();
    return MemoryDisk::append(name, bytes);
  }
  uint64_t* written_bytes = nullptr;
};

class TimedGroup {
 public:
  TimedGroup(std::shared_ptr<const Model> model, const BenchOptions& options)
      : model_(std::move(model)), options_(options), random_(options.seed) {
    if (options.state_ns == 0) return;
    model_ = std::make_shared<MeddledModel>(
        model_, [this, words = model_->state_words()](Expander& real, std::span<const uint64_t> records) {
          const size_t states = records.size() / words * options_.scale;
          counted_us_ += options_.state_ns / 1e3 * static_cast<double>(states);
          return real.expand(records);
        });
  }

  void run() {
    grow_to(options_.recruit_s > 0 ? 1 : options_.members / (options_.double_at_states > 0 ? 2 : 1), 0);
    double next_loss_us = draw_loss_gap_us();
    while (!nodes_[assignment_.leader]->member->outcome()) {
      Node& node = *nodes_[agenda_.begin()->second];
      if (losses_ == 0 && node.id == assignment_.leader && options_.loss_at_states > 0 &&
          node.member->status().states >= options_.loss_at_states) {
        next_loss_us = node.due_us;
      }
      if (const uint32_t size = node.id == assignment_.leader ? due_size(node) : 0; size > nodes_.size()) {
        grow_to(size, node.due_us);
      } else if (node.due_us >= next_loss_us) {
        replace_one(next_loss_us);
        next_loss_us += draw_loss_gap_us();
      } else {
        step(node);
      }
    }
    print();
  }

 private:
  struct Node : MemberNetwork, MemberClock {
    void send(MemberId to, Message message) override { group->carry(*this, to, std::move(message)); }
    uint64_t now_us() override { return static_cast<uint64_t>(settle()); }
    double settle() {
      const double used_us = group->used_us();
      return clock_us += (used_us - std::exchange(counted_us, used_us)) * slowness * spell;
    }

    TimedGroup* group = nullptr;
    MemberId id = 0;
    double slowness = 1;
    double spell = 1;
    double spell_end_us = 0;
    double clock_us = 0;
    double counted_us = 0;
    double due_us = 0;
    std::multimap<double, std::pair<MemberId, Message>> inbox;
    CountingDisk disk;
    std::unique_ptr<SearchMember> member;
  };

  double used_us() const { return options_.state_ns > 0 ? counted_us_ : processor_us(); }

  // With --recruit-s, much as the scheduler would have it on an idle fleet.
  uint32_t due_size(const Node& leader) {
    if (nodes_.size() == options_.members) return 0;
    const MemberStatus status = leader.member->status();
    if (options_.recruit_s == 0) return status.states >= options_.double_at_states ? options_.members : 0;
    if (leader.due_us < recruited_us_) return 0;
    if (recruited_ > nodes_.size()) return recruited_;
    const uint32_t useful = status.useful_members;
    if (status.phase == MemberPhase::kSearching && status.term == assignment_.term &&
        useful > nodes_.size()) {
      recruited_ = useful + useful / 2 >= options_.members ? options_.members : useful;
      recruited_us_ = leader.due_us + options_.recruit_s * 1e6;
    }
    return 0;
  }

  double draw_loss_gap_us() {
    return options_.loss_gap_s == 0 ? std::numeric_limits<double>::infinity()
                                    : std::exponential_distribution(1e-6 / options_.loss_gap_s)(random_);
  }

  void grow_to(uint32_t members, double at_us) {
    std::uniform_real_distribution<double> spread(1, options_.spread);
    while (nodes_.size() < members) {
      start(at_us, spread(random_) * (nodes_.size() + 1 == options_.members ? options_.slowness : 1));
    }
    assign();
  }

  void start(double at_us, double slowness) {
    MemberConfig config = options_.config;
    config.self = random_() | 1;
    Node& node = *(nodes_[config.self] = std::make_unique<Node>());
    node.group = this;
    node.disk.written_bytes = &written_bytes_;
    node.id = config.self;
    node.slowness = slowness;
    node.clock_us = at_us;
    node.counted_us = used_us();
    schedule(node, at_us);
    node.member =
        make_member(model_, config, MemberEnvironment{&node, options_.disks ? &node.disk : nullptr, &node});
    assignment_.members.push_back(config.self);
  }

  void schedule(Node& node, double due_us) {
    agenda_.erase({std::exchange(node.due_us, due_us), node.id});
    agenda_.emplace(due_us, node.id);
  }

  void assign() {
    ++assignment_.term;
    assignment_.leader = assignment_.members.front();
    for (const auto& [id, node] : nodes_) {
      node->member->assign(assignment_);
    }
  }

  void replace_one(double at_us) {
    const MemberId victim = assignment_.members[random_() % assignment_.members.size()];
    start(at_us + options_.replace_s * 1e6, nodes_[victim]->slowness);
    agenda_.erase({nodes_[victim]->due_us, victim});
    nodes_.erase(victim);
    std::erase(assignment_.members, victim);
    ++losses_;
    assign();
  }

  double end_us(const Message& message) const {
    return (options_.message_us + options_.byte_ns / 1000 * static_cast<double>(scaled_bytes(message))) / 2;
  }

  size_t scaled_bytes(const Message& message) const {
    const size_t fixed_bytes = std::min(message->size(), kFixedMessageBytes);
    return fixed_bytes + (message->size() - fixed_bytes) * options_.scale;
  }

  void carry(Node& from, MemberId to, Message message) {
    from.clock_us += end_us(message) * from.slowness;
    ++messages_;
    wire_bytes_ += scaled_bytes(message);
    const search::FrameHeader header = search::header_of(*message);
    probes_ += header.kind == search::FrameKind::kProbe ? 1 : 0;
    loan_messages_ += header.lane == search::Lane::kLoans ? 1 : 0;
    if (const auto found = nodes_.find(to); found != nodes_.end()) {
      Node& node = *found->second;
      const double arrival_us = from.settle() + kLatencyUs;
      node.inbox.emplace(arrival_us, std::pair{from.id, std::move(message)});
      schedule(node, std::max(node.clock_us, std::min(node.due_us, arrival_us)));
    }
  }

  void step(Node& node) {
    const double start_us = node.clock_us = node.due_us;
    if (start_us >= node.spell_end_us) {
      node.spell = random_() % 4 == 0 ? options_.jitter : 1;
      node.spell_end_us = start_us + kSpellUs;
    }
    node.counted_us = used_us();
    while (!node.inbox.empty() && node.inbox.begin()->first <= start_us) {
      const auto [from, message] = std::move(node.inbox.extract(node.inbox.begin()).mapped());
      node.clock_us += end_us(message) * node.slowness;
      node.member->receive(from, message);
    }
    const bool more = node.member->work();
    counted_us_ += kCountedTurnUs;
    if (node.id == assignment_.leader && !found_us_ && node.member->status().phase == MemberPhase::kTracing) {
      found_us_ = node.clock_us;
    }
    busy_us_ += node.settle() - start_us;
    if (const std::string note = node.member->take_note(); options_.verbose && !note.empty()) {
      fmt::print("{:.3f} s: {}\n", node.clock_us / 1e6, note);
    }
    if (node.id == assignment_.leader && options_.sample_s > 0) sample(node);
    const double arrival_us = node.inbox.empty() ? node.clock_us + kIdleUs : node.inbox.begin()->first;
    schedule(node, more ? node.clock_us : std::clamp(arrival_us, node.clock_us, node.clock_us + kIdleUs));
  }

  void sample(const Node& leader) {
    const double passed_us = leader.clock_us - sampled_us_;
    if (passed_us < options_.sample_s * 1e6) return;
    const MemberStatus status = leader.member->status();
    const double busy_us = busy_us_ - std::exchange(sampled_busy_us_, busy_us_);
    fmt::print("{:.3f} s: at {}, with {} states; busy {:.0f}%; {} members useful\n", leader.clock_us / 1e6,
               status.level, status.states, 100 * busy_us / passed_us / options_.members,
               status.useful_members);
    sampled_us_ = leader.clock_us;
  }

  void print() {
    const Node& leader = *nodes_[assignment_.leader];
    const SearchOutcome& outcome = *leader.member->outcome();
    const auto states = static_cast<double>(outcome.states * options_.scale);
    fmt::print(
        "{:.3f} s; {} states, depth {}, digest {:016x}; {:.0f} ns and {:.1f} wire bytes a state; busy "
        "{:.0f}%; "
        "{} messages, with {} probes and {} about loans; {} losses; {:.1f} bytes written a state\n",
        leader.clock_us / 1e6, outcome.states, outcome.depth, outcome.digest, busy_us_ * 1e3 / states,
        static_cast<double>(wire_bytes_) / states, 100 * busy_us_ / leader.clock_us / options_.members,
        messages_, probes_, loan_messages_, losses_, static_cast<double>(written_bytes_) / states);
    if (options_.state_ns > 0) {
      double speed = 0;
      for (const auto& [id, node] : nodes_) speed += (3 + 1 / options_.jitter) / 4 / node->slowness;
      fmt::print("efficiency {:.1f}%\n", states * options_.state_ns / 10 / speed / leader.clock_us);
    }
    for (const MemberId id : options_.verbose ? assignment_.members : std::vector<MemberId>()) {
      fmt::print("{}\n", nodes_[id]->member->time_spent().summary());
    }
    if (found_us_) {
      fmt::print("of which the trace took {:.3f} s\n", (leader.clock_us - *found_us_) / 1e6);
    }
  }

  std::shared_ptr<const Model> model_;
  BenchOptions options_;
  std::mt19937_64 random_;
  Assignment assignment_;
  std::map<MemberId, std::unique_ptr<Node>> nodes_;
  std::set<std::pair<double, MemberId>> agenda_;
  double busy_us_ = 0;
  double sampled_us_ = 0;
  double sampled_busy_us_ = 0;
  std::optional<double> found_us_;
  double counted_us_ = 0;
  uint32_t recruited_ = 0;
  double recruited_us_ = kTrialUs;  // When they are ready.
  uint64_t messages_ = 0;
  uint64_t probes_ = 0;
  uint64_t loan_messages_ = 0;
  uint64_t wire_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  uint32_t losses_ = 0;
};

void scale_down(MemberConfig& config, uint32_t scale) {
  SearchTuning& tuning = config.tuning;
  for (uint32_t* size : {&tuning.batch_bytes, &tuning.window_bytes, &tuning.direct_states,
                         &tuning.claim_states, &tuning.slice_states})
    *size /= scale;
  tuning.checkpoint_us_per_byte *= scale;
}

int bench(int argc, char** argv) {
  BenchOptions options;
  SearchTuning& tuning = options.config.tuning;
  std::string file;
  std::map<std::string, std::string> defines;
  CLI::App app("Projects the time of one job on a group of one-core workers.");
  app.add_option("file", file)->required();
  app.add_option("-D", defines, "NAME=VALUE")->delimiter('=');
  app.add_option("--members", options.members)->check(CLI::PositiveNumber);
  app.add_option("--max-states", options.config.limits.max_states);
  app.add_option("--loss-rate", tuning.least_losses_per_worker_s,
                 "As the group is told: for each worker, a second");
  app.add_option("--byte-us", tuning.checkpoint_us_per_byte);
  app.add_flag("!--no-disks", options.disks, "Keep no logs");
  app.add_option("--loss-gap-s", options.loss_gap_s, "Mean time between losses of a worker with its disk");
  app.add_option("--loss-at-states", options.loss_at_states, "When the first loss comes");
  app.add_option("--message-us", options.message_us);
  app.add_option("--byte-ns", options.byte_ns);
  app.add_option("--double-at-states", options.double_at_states, "Half of the members join only then");
  app.add_option("--jitter", options.jitter,
                 "Each member is so much slower a quarter of the time, in spells");
  app.add_option("--lend-after-us", tuning.lend_after_us);
  app.add_option("--claim-states", tuning.claim_states);
  app.add_option("--replace-s", options.replace_s);
  app.add_option("--slowness", options.slowness, "Of the last member");
  app.add_option("--spread", options.spread, "Members range from 1 to so many times slower");
  app.add_option("--checkpoint-us", tuning.checkpoint_us);
  app.add_option("--balance-gap-us", tuning.balance_gap_us);
  app.add_option("--partitions", tuning.partitions);
  app.add_option("--direct-members", tuning.direct_members);
  app.add_flag("--verbose", options.verbose, "Tell of each epoch");
  app.add_option("--sample-s", options.sample_s, "Tell so often how busy the group is");
  auto* counted =
      app.add_option("--state-ns", options.state_ns, "Count so much for a state, and time nothing");
  app.add_option("--scale", options.scale, "Each state stands for so many")->needs(counted);
  app.add_option("--recruit-s", options.recruit_s,
                 "Start on one member; others join so long after it wants them");
  app.add_option("--seed", options.seed);
  app.add_flag("--proof", options.config.limits.any_order, "With a proof's reductions, and by cells");
  app.add_option("--long-progress", tuning.long_progress);
  app.add_option("--range-us", tuning.range_us);
  bool is_careful = false;
  app.add_flag("--careful", is_careful, "As after a false alarm");
  CLI11_PARSE(app, argc, argv);
  scale_down(options.config, options.scale);
  const Program program = build_program(load_variant(file, defines));
  options.config.final_progress = final_progress(program);
  CompileOptions compiling;
  if (options.config.limits.any_order) compiling.reductions = proof_reductions(program, is_careful);
  const std::shared_ptr<const Model> model = compile(program, compiling);
  model->optimise();
  TimedGroup(model, options).run();
  return 0;
}

}  // namespace
}  // namespace ringcheck

int main(int argc, char** argv) {
  try {
    return ringcheck::bench(argc, argv);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 2;
  }
}

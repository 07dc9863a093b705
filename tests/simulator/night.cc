#include "simulator/night.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "simulator/cluster.h"
#include "simulator/storm.h"

namespace ringcheck::simulator {
namespace {

constexpr int kTimerUs = 250 * kMs;
// From the end of the storm. Its last fault may take a minute of this.
constexpr uint64_t kPatienceUs = uint64_t{600} * kSecond;

thread_local std::array<char, 64> last_words;

void say_last_words(int signal) {
  [[maybe_unused]] const ssize_t written = write(STDOUT_FILENO, last_words.data(), strlen(last_words.data()));
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void start(Cluster& cluster) {
  World& world = cluster.world;
  world.log("{}", describe(cluster.scenario));
  for (Node node = 0; node < cluster.scenario.workers; ++node) {
    Machine& machine = cluster.machines.emplace_back(cluster, node);
    world.after(world.dice.between(0, kSecond), [&world, &machine] {
      machine.boot();
      world.every(kTimerUs, [&machine] { machine.tick_uplinks(); });
    });
  }
  cluster.store.elect();
  world.every(kTimerUs, [&cluster] { cluster.store.tick(); });
  for (const Submission& job : cluster.scenario.jobs) {
    world.after(job.at_us, [&cluster, &job] { cluster.store.submit(job.spec); });
  }
}

void run_to_the_end(Cluster& cluster) {
  World& world = cluster.world;
  bool ended = false;
  world.every(kTimerUs, [&] {
    ended = cluster.judge.all_saved() && std::ranges::all_of(cluster.machines, &Machine::clean);
    if (!ended && world.now_us() > cluster.scenario.storm_us + kPatienceUs) {
      world.fail(cluster.judge.all_saved() ? "a worker keeps a run or logs of a finished job"
                                           : fmt::format("the jobs {} never end", cluster.judge.unsaved()));
    }
  });
  while (!ended && world.record.failure.empty()) world.step();
  for (const Machine& machine : cluster.machines) {
    if (machine.overflow.written_bytes > 0) world.count("workers that overflowed");
  }
}

void add(Summary& summary, uint64_t seed, const Record& record) {
  ++summary.nights;
  summary.total.digest += record.digest;
  summary.total.simulated_us += record.simulated_us;
  for (const auto& [what, count] : record.counts) summary.total.counts[what] += count;
  if (record.failure.empty()) return;
  summary.failures[seed] = record.failure;
  fmt::print("seed {}: {}\n", seed, record.failure);
  std::fflush(stdout);
}

}  // namespace

Record simulate_night(uint64_t seed, const Options& options) try {
  Cluster cluster(seed, options);
  start(cluster);
  const Storm storm(cluster);
  run_to_the_end(cluster);
  if (cluster.scenario.workers == 1000) cluster.world.count("nights with 1,000 workers");
  return cluster.world.record;
} catch (const std::exception& error) {
  return {.failure = error.what()};
}

Summary simulate_nights(const Campaign& campaign) {
  for (const int signal : {SIGABRT, SIGSEGV, SIGFPE}) std::signal(signal, say_last_words);
  Summary summary;
  std::mutex mutex;
  std::atomic<uint64_t> begun = 0;
  const auto take_seeds = [&] {
    for (uint64_t index = begun++; index < campaign.seeds; index = begun++) {
      const uint64_t seed = campaign.first_seed + index;
      *fmt::format_to(last_words.data(), "seed {}: a crash\n", seed) = 0;
      const Record record = simulate_night(seed, campaign.options);
      const std::lock_guard lock(mutex);
      add(summary, seed, record);
      if (!summary.failures.empty() && !campaign.keep_going) return;
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < campaign.threads) threads.emplace_back(take_seeds);
  threads.clear();
  return summary;
}

}  // namespace ringcheck::simulator

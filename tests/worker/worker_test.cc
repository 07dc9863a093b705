#include "worker/worker.h"

#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "base/error.h"
#include "support/lanes_model.h"
#include "support/memory_scratch.h"

namespace ringcheck::fleet {
namespace {

using testing::ElementsAre;

// One worker, with the test as its scheduler. A job's max_depth doubles as the length of its three lanes.
class OneWorker : public testing::Test, public WorkerHost {
 protected:
  explicit OneWorker(uint64_t memory_bytes = uint64_t{3} << 30)
      : worker({.id = 1, .name = "w", .memory_bytes = memory_bytes, .trial_states = 5000}, *this) {}

  uint64_t now_us() override { return clock_us += tick_us; }
  uint64_t work_us() override { return clock_us / slowdown; }
  void send(LinkId link, FromWorker message) override { sent.emplace_back(link, std::move(message)); }
  void send(const Peer&, const Envelope&, Message) override {}
  std::vector<JobId> list_logs() override { return {folders.begin(), folders.end()}; }
  std::unique_ptr<MemberDisk> open_logs(JobId job) override {
    folders.insert(job);
    return nullptr;
  }
  void delete_logs(JobId job) override { folders.erase(job); }
  void label_logs(JobId job, uint64_t label) override { labels[job] = label; }
  std::map<JobId, uint64_t> labels_of_logs() override { return labels; }
  void offload(JobId, std::function<void()> task, std::function<void()> then) override {
    tasks.push_back(std::move(task));
    tasks.push_back(std::move(then));
  }
  Compiled compile(const JobSpec& job, std::stop_token) override {
    if (job.max_depth == 0) throw InputError("it is too wide");
    if (job.max_depth == 3) throw std::bad_alloc();
    return {.model = lanes_model({.length = job.max_depth / 3}),
            .optimise = [] {},
            .describe =
                [this](const SearchOutcome& outcome, double) {
                  if (unsound) throw Unsound("its trace did not replay", {});
                  return JobResult{std::to_string(outcome.states), ""};
                },
            .sample_sources = sample_sources};
  }
  std::string test_machine() override { return sickness; }
  std::string take_disk_fault() override { return std::exchange(disk_fault, {}); }
  bool memory_is_short() override { return short_of_memory; }
  std::optional<WorkerLimits> raise_limits() override { return std::exchange(more_room, {}); }
  Scratch* scratch() override { return overflow.get(); }
  void entering(std::optional<JobId>) override {}
  void log(const std::string&) override {}

  void start(LinkId link, JobId job, uint32_t length, bool trial = true) {
    const JobSpec spec{job, "ada", {{{"lanes.ring", ""}}, {}}, UINT64_MAX, 3 * length};
    const Group group{{.term = 1, .leader = job, .members = {job}}, {{job, 1, "w:1"}}, trial};
    worker.receive(link, Start{std::make_shared<JobSpec>(spec), job});
    worker.receive(link, Assign{job, std::make_shared<Group>(group), trial});
  }

  void run(int turns) {
    for (int turn = 0; turn < turns; ++turn) {
      for (; !tasks.empty(); tasks.pop_front()) tasks.front()();
      if (!worker.work()) clock_us += 10'000;
    }
  }

  template <typename T>
  std::vector<T> sent_on(LinkId link) const {
    std::vector<T> found;
    for (const auto& [to, message] : sent) {
      if (to == link && std::holds_alternative<T>(message)) found.push_back(std::get<T>(message));
    }
    return found;
  }

  uint64_t clock_us = 0;
  uint64_t tick_us = 100;
  uint64_t slowdown = 1;  // The worker runs for only this part of the time.
  bool short_of_memory = false;
  bool unsound = false;
  std::function<std::string()> sample_sources;
  std::optional<WorkerLimits> more_room;
  std::unique_ptr<MemoryScratch> overflow;
  std::map<JobId, uint64_t> labels;
  std::string sickness;
  std::string disk_fault;
  std::set<JobId> folders = {99};
  std::deque<std::function<void()>> tasks;
  std::vector<std::pair<LinkId, FromWorker>> sent;
  Worker worker;
};

class SmallWorker : public OneWorker {
 protected:
  SmallWorker() : OneWorker(640 << 10) { overflow = std::make_unique<MemoryScratch>(); }
};

TEST_F(OneWorker, AJobSpendsNoTimeWhileOtherJobsOrProgramsHaveTheCoreOrTheMemory) {
  const auto share_spent = [&] {
    const auto spent_ms = [&] { return sent_on<Report>(1).back().tasks.at(0).spent_ms; };
    for (const size_t told = sent.size(); sent.size() < told + 2;) run(1);
    const auto [before_ms, before_us] = std::pair(spent_ms(), clock_us);
    for (const size_t told = sent.size(); sent.size() < told + 8;) run(1);
    return static_cast<double>(spent_ms() - before_ms) * 1000 / static_cast<double>(clock_us - before_us);
  };
  tick_us = 5000;
  worker.receive(1, Beat{1});
  start(1, 7, 200);
  const double alone = share_spent();
  EXPECT_GT(alone, 0.3);
  slowdown = 4;
  EXPECT_LT(share_spent(), alone / 3);
  slowdown = 1;
  start(1, 8, 200);
  EXPECT_LT(share_spent(), alone * 0.7);

  worker.receive(1, Stop{7});
  worker.receive(1, Stop{8});
  start(1, 9, 200);
  const auto compiling = std::exchange(tasks, {});
  for (const bool is_short : {true, false}) {
    short_of_memory = is_short;
    EXPECT_EQ(share_spent(), 0);
  }
}

TEST_F(OneWorker, SamplesWhereALongJobsStatesComeFromOnceAndGoesOnIfThatFails) {
  int samples = 0;
  sample_sources = [&]() -> std::string {
    if (++samples == 2) throw std::bad_alloc();
    return "lanes";
  };
  const auto next_report = [&] {
    for (const size_t told = sent_on<Report>(1).size(); sent_on<Report>(1).size() < told + 4;) run(1);
    return sent_on<Report>(1).back().tasks.at(0);
  };
  tick_us = 5000;
  worker.receive(1, Beat{1});
  for (const auto& [job, sources] : {std::pair(7, "lanes"), {8, ""}}) {
    start(1, job, 300, false);
    EXPECT_EQ(next_report().sources, "");
    clock_us += 30'000'000;
    EXPECT_EQ(next_report().sources, sources);
    EXPECT_FALSE(next_report().failure);
    worker.receive(1, Stop{static_cast<JobId>(job)});
  }
  EXPECT_EQ(samples, 2);
}

TEST_F(SmallWorker, ADiskThatKeepsDamagingStatesIsItsMachinesFault) {
  worker.receive(1, Beat{1});
  start(1, 7, 60);
  const auto failure = [&] {
    const auto* report = std::get_if<Report>(&sent.back().second);
    return report != nullptr ? report->tasks.at(0).failure : std::nullopt;
  };
  for (int turn = 0; turn < 100'000 && !failure(); ++turn) {
    overflow->damaged_read = overflow->reads + 1;
    run(1);
  }
  ASSERT_TRUE(failure());
  EXPECT_EQ(failure()->cause, Failed::kMachine);
  EXPECT_TRUE(sent_on<Finished>(1).empty());
}

TEST_F(SmallWorker, GrowsBeforeAJobsNextTryAndWhileItIsIdle) {
  worker.receive(1, Beat{1});
  start(1, 7, 10);
  more_room = {1 << 30, 2};
  clock_us += 10'000'000;
  run(1);
  EXPECT_TRUE(sent_on<Grown>(1).empty());
  start(1, 7, 10);
  EXPECT_THAT(sent_on<Grown>(1), ElementsAre(testing::FieldsAre(1 << 30, 2, true)));

  worker.receive(1, Forget{7});
  more_room = {1 << 30, 3};
  run(1000);
  EXPECT_EQ(sent_on<Grown>(1).size(), 2);
  worker.receive(2, Beat{2});
  EXPECT_EQ(sent_on<Hello>(2).at(0).disk_bytes, 3);
}

TEST_F(OneWorker, HoldsAResultUntilItIsToldToForget) {
  worker.receive(1, Beat{1});
  start(1, 7, 10);
  worker.closed(1);
  run(1000);
  for (const LinkId link : {2, 3}) {
    worker.receive(link, Beat{static_cast<uint32_t>(link)});
    EXPECT_EQ(sent_on<Finished>(link).at(0).result.json, "1000");
    worker.receive(link, Stop{7});
  }
  worker.receive(3, Forget{7});
  worker.receive(4, Beat{4});
  EXPECT_TRUE(sent_on<Finished>(4).empty());
  EXPECT_THAT(sent_on<Hello>(4).at(0).report.logs, ElementsAre(99));
  EXPECT_THAT(folders, ElementsAre(99));
}

TEST_F(OneWorker, ItsNextProcessReportsAJobThatItHadNotYetCompiled) {
  worker.receive(1, Beat{1});
  start(1, 7, 10);
  Worker restarted({.id = 2, .name = "w"}, *this);
  restarted.receive(2, Beat{1});
  EXPECT_THAT(sent_on<Hello>(2).at(0).report.logs, ElementsAre(7, 99));
}

TEST_F(OneWorker, ItsNextProcessShowsUnderWhichNamesItWroteItsLogs) {
  worker.receive(1, Beat{1});
  start(1, 7, 10);
  const Group group{.assignment = {.term = 2, .leader = 7, .members = {7}}, .names_digest = 41};
  worker.receive(1, Assign{7, std::make_shared<Group>(group)});
  Worker restarted({.id = 2, .name = "w"}, *this);
  restarted.receive(2, Beat{1});
  EXPECT_THAT(sent_on<Hello>(2).at(0).names_digests, ElementsAre(testing::Pair(7, 41)));
}

TEST_F(OneWorker, TellsEachSchedulerTheOutcomeOfItsSearch) {
  worker.receive(1, Beat{1});
  start(1, 7, 10);
  run(1000);
  worker.receive(2, Beat{2});
  for (const LinkId link : {1, 2}) EXPECT_EQ(sent_on<Searched>(link).at(0).outcome.states, 1000);
}

TEST_F(OneWorker, DoesNotRepeatAnOutcomeThatHasProvedUnsound) {
  unsound = true;
  worker.receive(1, Beat{1});
  start(1, 7, 10);
  run(1000);
  worker.receive(2, Beat{2});
  EXPECT_EQ(sent_on<Searched>(1).size(), 1);
  EXPECT_TRUE(sent_on<Hello>(2).at(0).report.tasks.at(0).failure);
  EXPECT_TRUE(sent_on<Searched>(2).empty());
}

TEST_F(OneWorker, AMemberThatWillDoNoMoreCountsAsIdle) {
  worker.receive(1, Beat{1});
  start(1, 7, 1);
  start(1, 8, 10);
  run(4000);
  const Report last = sent_on<Report>(1).back();
  for (const TaskReport& task : last.tasks) EXPECT_GT(task.idle_ms, 20'000);
}

TEST_F(OneWorker, IgnoresADeposedScheduler) {
  worker.receive(1, Beat{1});
  worker.receive(2, Beat{2});
  worker.receive(1, Beat{1});
  worker.receive(1, Forget{99});
  EXPECT_EQ(sent_on<Hello>(1).size(), 1);
  EXPECT_THAT(folders, ElementsAre(99));
  worker.receive(2, Forget{99});
  EXPECT_TRUE(folders.empty());
}

TEST_F(OneWorker, JoinsAWipedClusterInTheEnd) {
  worker.receive(1, Beat{9});
  worker.closed(1);
  worker.receive(2, Beat{1});
  EXPECT_TRUE(sent_on<Hello>(2).empty());
  clock_us += 20'000'000;
  worker.receive(2, Beat{1});
  EXPECT_EQ(sent_on<Hello>(2).size(), 1);
}

TEST_F(OneWorker, ATrialEndsBeforeTheLargeJobBesideIt) {
  worker.receive(1, Beat{1});
  start(1, 7, 40, false);
  start(1, 8, 40);
  run(5000);
  const std::vector<Finished> finished = sent_on<Finished>(1);
  ASSERT_EQ(finished.size(), 2);
  EXPECT_EQ(finished[0].job, 8);
  EXPECT_EQ(finished[1].result.json, "64000");
}

TEST_F(OneWorker, JobsThatShareTooLittleMemoryGoOnOneAtATime) {
  worker.receive(1, Beat{1});
  short_of_memory = true;
  start(1, 7, 20);
  start(1, 8, 20);
  while (sent_on<Finished>(1).empty()) run(1);
  worker.receive(2, Beat{2});
  EXPECT_EQ(sent_on<Hello>(2).at(0).report.tasks.at(1).status.states, 0);
  run(5000);
  EXPECT_EQ(sent_on<Finished>(2).size(), 2);
}

TEST_F(OneWorker, AJobWaitsForMemoryForAsLongAsTheOneBeforeItGetsOn) {
  worker.receive(1, Beat{1});
  short_of_memory = true;
  start(1, 7, 20);
  start(1, 8, 20);
  for (run(1); sent_on<Finished>(1).empty(); run(1)) clock_us += 500'000;
  ASSERT_GT(clock_us, 25'000'000);
  worker.receive(2, Beat{2});
  const TaskReport waiting = sent_on<Hello>(2).at(0).report.tasks.at(1);
  EXPECT_EQ(waiting.status.states, 0);
  EXPECT_LT(waiting.idle_ms, 5000);
}

TEST_F(OneWorker, AJobThatHasYetToLoadItsStatesLetsAChildHaveTheMemoryFirst) {
  worker.receive(1, Beat{1});
  short_of_memory = true;
  start(1, 7, 20);
  for (; !tasks.empty(); tasks.pop_front()) tasks.front()();
  start(1, 8, 20);
  for (; clock_us < 5'000'000; clock_us += 10'000) worker.work();
  EXPECT_EQ(sent_on<Report>(1).back().tasks.at(0).status.states, 0);
  run(5000);
  EXPECT_EQ(sent_on<Finished>(1).size(), 2);
}

TEST_F(OneWorker, SaysWhenATrialIsOutgrown) {
  worker.receive(1, Beat{1});
  start(1, 7, 60);
  run(5000);
  const auto outgrown = [](const Report& report) { return report.tasks.at(0).outgrown; };
  EXPECT_THAT(sent_on<Report>(1), testing::Contains(testing::Truly(outgrown)));
}

TEST_F(OneWorker, AVariantThatDoesNotCompileIsIncomplete) {
  worker.receive(1, Beat{1});
  start(1, 7, 0);
  run(1);
  EXPECT_THAT(sent_on<Finished>(1).at(0).result.json, testing::HasSubstr("it is too wide"));
}

TEST_F(OneWorker, ALocalErrorIsNoResultAndIsToldToEachScheduler) {
  worker.receive(1, Beat{1});
  start(1, 7, 1);
  run(10);
  worker.receive(2, Beat{2});
  run(100);
  for (const LinkId link : {1, 2}) {
    EXPECT_TRUE(sent_on<Finished>(link).empty());
    EXPECT_EQ(sent_on<Report>(link).back().tasks.at(0).failure->cause, Failed::kUnknown);
  }
}

TEST_F(OneWorker, IsSickForAsLongAsItFailsItsOwnTest) {
  sickness = "no child starts";
  worker.receive(1, Beat{1});
  start(1, 7, 1);
  run(1000);
  EXPECT_EQ(sent_on<Report>(1).back().tasks.at(0).failure->cause, Failed::kSickWorker);
  EXPECT_EQ(sent_on<Report>(1).back().sickness, "no child starts");
  sickness.clear();
  run(2000);
  EXPECT_EQ(sent_on<Report>(1).back().sickness, "");
}

TEST_F(OneWorker, AFailedSyncMakesItSick) {
  worker.receive(1, Beat{1});
  disk_fault = "cannot sync";
  run(10);
  EXPECT_EQ(sent_on<Report>(1).back().sickness, "cannot sync");
}

TEST_F(OneWorker, AJobThatIsForgottenWhileItCompilesLeavesNothing) {
  worker.receive(1, Beat{1});
  start(1, 7, 10);
  worker.receive(1, Forget{7});
  run(100);
  EXPECT_TRUE(worker.idle());
  EXPECT_THAT(folders, ElementsAre(99));
}

TEST_F(OneWorker, OnceRevokedItDropsAllThatItHolds) {
  worker.receive(1, Beat{1});
  start(1, 5, 4);
  run(200);
  ASSERT_EQ(sent_on<Finished>(1).size(), 1);
  worker.receive(1, Refusal{"it is revoked", true});
  worker.receive(2, Beat{2});
  EXPECT_TRUE(worker.idle() && folders.empty());
  EXPECT_TRUE(sent_on<Finished>(2).empty());
}

}  // namespace
}  // namespace ringcheck::fleet

// The job store on three real etcds, which reach each other through links to their sockets.
#include "coordinator/store/job_store.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <csignal>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>

#include "coordinator/common/encoding.h"
#include "coordinator/common/refusal.h"
#include "coordinator/etcd/etcd_process.h"
#include "coordinator/leader/job_feed.h"
#include "coordinator/leader/scheduler_writes.h"
#include "coordinator/store/bookmarks.h"
#include "coordinator/store/results.h"
#include "coordinator/store/scrubber.h"
#include "language/frontend.h"
#include "net/secrets.h"
#include "report/result.h"
#include "report/weakenings.h"

namespace ringcheck::coordinator {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kQuotaBytes = uint64_t{1} << 30;

struct Replica {
  Replica(const fs::path& root, int index, const Replicas::Links& links)
      : folder(root / std::to_string(index), index),
        process("etcd", folder, index),
        replicas(index, etcd, high_water,
                 {links.runs, links.call, [this] { return kept.has_replaced(); },
                  std::bind_front(&KeptDatabases::visit_database, &kept)}) {
    for (const int peer : {(index + 1) % 3, (index + 2) % 3}) {
      const std::string name = Folder::member_socket(peer);
      fs::create_symlink(root / std::to_string(peer) / "sockets" / name, folder.socket_path(name));
    }
    process.make_folder();
    process.start(1);
  }

  Folder folder;
  EtcdProcess process;
  EtcdClient etcd{folder.socket_path(Folder::client_socket())};
  HighWater high_water{folder.data()};
  KeptDatabases kept{folder};
  Replicas replicas;
  std::atomic<bool> third_is_older = false;
  std::atomic<int> in_reach = 3;  // The first so many.
  JobLog log{etcd,
             replicas,
             {[] { return true; }, [] { return "no majority"; }, [] {},
              [this](int member) -> std::optional<Release> {
                if (member >= in_reach) return std::nullopt;
                return member == 2 && third_is_older ? kOldestPeer : own_release();
              },
              [] { return 0; }, [] {}}};
  JobStore store{etcd, replicas, log, {weakenings_of_variant, result_of_trace}, kQuotaBytes};
};

// The third replica does not follow the log, so it is as stale as a coordinator that was paused.
class Store : public testing::Test {
 protected:
  Store() {
    std::signal(SIGPIPE, SIG_IGN);
    const auto call = [this](int member, const nlohmann::json& request,
                             Duration) -> std::optional<nlohmann::json> {
      try {
        const std::shared_lock lock(mutex_);
        if (!ended_) return replicas_.at(member)->replicas.answer(request);
      } catch (const EtcdError&) {
        return std::nullopt;
      }
      return std::nullopt;
    };
    for (int index = 0; index < 3; ++index)
      replicas_.at(index).emplace(root_, index, Replicas::Links{[](int) { return true; }, call});
    for (const int index : {0, 1}) replicas_.at(index)->log.start();
    const auto deadline = Clock::now() + 60s;
    while (!(replicas_[0]->log.ready() && replicas_[1]->log.ready())) {
      if (Clock::now() > deadline) {
        ADD_FAILURE() << "the job logs never became ready";
        break;
      }
      std::this_thread::sleep_for(10ms);
    }
  }
  ~Store() override {
    ended_ = true;  // First, since slow calls that overlap would keep the lock for ever.
    mutex_.lock();
    mutex_.unlock();
    for (auto& replica : replicas_) replica.reset();
    fs::remove_all(root_);
  }

  JobStore& store(int index) { return replicas_.at(index)->store; }
  StoredFleet load_fleet(uint32_t token) {
    const auto jobs = replicas_[0]->log.read([](const JobIndex& index) { return JobFeed().next(index); });
    return store(0).load_fleet(token, jobs);
  }
  JobId submit(const std::string& key) {
    return store(0).submit({{{.user = "ada", .key = key}, {{{"a.ring", key}}, {}}}}).at(0);
  }
  std::optional<SavedResult> ending(JobId job) {
    replicas_[1]->log.sync();
    return replicas_[1]->log.read([&](const JobIndex& index) { return index.find(job)->ending; });
  }

  Job record(JobId job) {
    replicas_[0]->log.sync();
    return replicas_[0]->log.read([&](const JobIndex& index) { return *index.find(job); });
  }
  nlohmann::json shown(JobId job) {
    nlohmann::json result;
    read_results(store(0).blobs(), store(0).compiling(), {record(job)},
                 [&](size_t, nlohmann::json stored) { result = std::move(stored); });
    return result;
  }
  void damage_everywhere(const std::string& key) {
    replicas_[0]->etcd.commit({.puts = {{key, "damaged"}}}, 10s);
  }
  static std::string first_chunk(const std::string& blob) { return "blob/" + blob + "/0000"; }

  const fs::path root_ = fs::temp_directory_path() / ("ringcheck-store-" + std::to_string(getpid()));
  std::shared_mutex mutex_;
  std::atomic<bool> ended_ = false;
  std::array<std::optional<Replica>, 3> replicas_;
};

const JobResult kSafeResult = {R"({"verdict": "safe", "states": 1})", "", {Verdict::kSafe, 1}};

JobResult early_result(uint64_t depth) {
  return {R"({"violation": {"depth": )" + std::to_string(depth) + "}}",
          "trace " + std::to_string(depth),
          {Verdict::kViolation, 0, depth}};
}

TEST_F(Store, ANightIsResumedOnAFullStoreButLeavesRoomForResults) {
  const JobId job = submit("nightly/a");
  Replica& own = *replicas_[0];
  own.etcd.commit({.puts = {{"filler", std::string(900'000, 'x')}}}, 10s);
  const auto used_bytes = [&] { return own.etcd.status(10s).used_bytes; };
  while (used_bytes() < 900'000) std::this_thread::sleep_for(10ms);
  const auto store_at = [&](uint64_t percent_full) {
    return JobStore(own.etcd, own.replicas, own.log, {}, used_bytes() * 100 / percent_full);
  };
  const auto send = [&](const std::string& key) {
    return store_at(80).submit({{{.user = "ada", .key = key}, {{{"a.ring", key}}, {}}}}).at(0);
  };
  const RunRecord record{
      .user = "ada", .run = "rings/tonight", .origin = "here", .keys = {{"a", "nightly/a"}}};
  EXPECT_THROW(send("nightly/b"), Refusal);
  EXPECT_EQ(send("nightly/a"), job);
  EXPECT_NO_THROW(store_at(80).record_run(record, 0));
  EXPECT_THROW(store_at(100).record_run(record, 1), Refusal);
}

TEST_F(Store, RecordsTakeAnEighthOfTheQuotaHoweverWellTheyCompress) {
  Replica& own = *replicas_[0];
  JobStore small(own.etcd, own.replicas, own.log, {}, 64 << 20);
  const auto add_a_mebibyte = [&](int number) {
    small.submit({{{.user = "ada", .key = std::to_string(number), .params = std::string(1 << 20, ' ')},
                   {{{"a.ring", ""}}, {}}}});
  };
  for (int number = 0; number < 7; ++number) add_a_mebibyte(number);
  EXPECT_THROW(add_a_mebibyte(7), Refusal);
}

TEST_F(Store, RoomIsSetAsideForTheRecordsOfAJobsWeakeningsUntilItEnds) {
  Replica& own = *replicas_[0];
  JobStore small(own.etcd, own.replicas, own.log, {}, 64 << 20);
  const auto add_three_mebibytes = [&](const std::string& key) {
    const Submission job{.user = "ada",
                         .key = key,
                         .params = R"({"p":")" + std::string(1 << 20, ' ') + R"("})",
                         .assumptions = true,
                         .weakenings = {{"fabric.losses", "1"}, {"fabric.crashes", "1"}}};
    return small.submit({{job, {{{"a.ring", key}}, {}}}}).at(0);
  };
  const JobId safe = add_three_mebibytes("a");
  const JobId incomplete = add_three_mebibytes("b");
  EXPECT_GE(own.log.used_bytes(0), kRecordWeight * (6 << 20));
  EXPECT_THROW(add_three_mebibytes("c"), Refusal);
  ASSERT_TRUE(small.claim({1, 0, 11}));
  small.save_results({{safe, kSafeResult}}, 1);
  EXPECT_THROW(add_three_mebibytes("c"), Refusal);
  const JobResult result = {R"({"verdict": "incomplete", "states": 1})", "", {Verdict::kIncomplete, 1}};
  small.save_results({{incomplete, result}}, 1);
  EXPECT_NO_THROW(add_three_mebibytes("c"));
}

TEST_F(Store, SubmissionsThatAreUnderWayTogetherShareTheRoomForRecords) {
  constexpr uint64_t kSmallQuotaBytes = 64 << 20;
  std::deque<JobStore> stores;
  for (const int index : {0, 1})
    stores.emplace_back(replicas_[index]->etcd, replicas_[index]->replicas, replicas_[index]->log,
                        Compiling(), kSmallQuotaBytes);
  std::atomic<int> saved = 0;
  const auto add_three_mebibytes = [&](int number) {
    const Submission job{.user = "ada", .key = std::to_string(number), .params = std::string(3 << 20, ' ')};
    try {
      stores.at(number % 2).submit({{job, {{{"a.ring", ""}}, {}}}});
      ++saved;
    } catch (const Refusal& refusal) {
      EXPECT_EQ(refusal.kind, kStoreFull);
    }
  };
  {
    std::array<std::jthread, 8> callers;
    for (int number = 0; std::jthread & caller : callers)
      caller = std::jthread(add_three_mebibytes, number++);
  }
  EXPECT_EQ(saved, 2);
}

TEST_F(Store, AJobThatEndsWithoutAViolationGetsItsShortestEarlyTrace) {
  const JobId cancelled = submit("cancelled");
  const JobId whole = submit("whole");
  const JobId deeper = submit("deeper");
  ASSERT_TRUE(store(0).claim({1, 0, 11}));
  for (const int depth : {9, 7, 8}) store(0).save_early_trace(cancelled, early_result(depth), 1);
  store(0).save_early_trace(whole, early_result(9), 1);
  store(0).save_early_trace(deeper, early_result(8), 1);
  replicas_[1]->log.sync();  // A coordinator claims only the token after the newest that it has seen.
  ASSERT_TRUE(store(1).claim({2, 1, 22}));
  EXPECT_THROW(store(0).save_early_trace(cancelled, early_result(6), 1), Deposed);

  const std::string found = R"({"verdict": "violation", "states": 1, "violation": {"depth": 9}})";
  store(1).save_results({{cancelled, {R"({"verdict": "incomplete", "states": 1, "reason": "why"})", ""}},
                         {whole, {found, "shortest", {Verdict::kViolation, 1, 9}}},
                         {deeper, {found, "longer", {Verdict::kViolation, 1, 9}}}},
                        2);
  store(1).save_early_trace(cancelled, early_result(5), 2);
  EXPECT_EQ(ending(cancelled)->verdict, "violation");
  EXPECT_EQ(store(1).blobs().load_one(ending(cancelled)->trace), "trace 7");
  EXPECT_THAT(store(1).blobs().load_one(ending(cancelled)->result), testing::HasSubstr(R"("reason":"why")"));
  EXPECT_EQ(store(1).blobs().load_one(ending(whole)->trace), "shortest");
  EXPECT_EQ(store(1).blobs().load_one(ending(deeper)->trace), "trace 8");
}

TEST_F(Store, ASchedulerThatMissedItsSuccessorSavesNothing) {
  const JobId job = submit("k");
  ASSERT_TRUE(store(2).claim({1, 2, 22}));
  store(2).save_note(job, "first", 1);
  store(2).save_note(job, "second", 1);
  store(2).save_roster("old roster", 1);
  EXPECT_FALSE(store(0).claim({1, 0, 11}));
  ASSERT_TRUE(store(0).claim({2, 0, 11}));

  EXPECT_THROW(store(2).save_note(job, "late", 1), Deposed);
  EXPECT_THROW(store(2).save_roster("late", 1), Deposed);
  EXPECT_THROW(store(2).save_results({{job, kSafeResult}}, 1), Deposed);
  EXPECT_FALSE(ending(job));
  const StoredFleet fleet = load_fleet(2);
  EXPECT_EQ(fleet.roster, "old roster");
  EXPECT_EQ(fleet.jobs.at(0).note, "second");
  EXPECT_EQ(fleet.jobs.at(0).spec.variant.files.at(0).text, "k");
}

TEST_F(Store, SubmissionsInARushShareWritesAndAreRefusedOneByOne) {
  constexpr int kCallers = 60;
  const JobId first = submit("taken");
  const uint64_t entries = replicas_[0]->log.length();
  std::array<JobId, kCallers> ids{};
  {
    std::vector<std::jthread> callers;
    callers.reserve(kCallers);
    for (int i = 0; i < kCallers; ++i) {
      callers.emplace_back([&, i] {
        const std::string key = std::to_string(i % 10 == 1 ? 1 : i);
        std::vector<JobStore::NewJob> jobs = {{{.user = "ada", .key = key}, {{{"a.ring", key}}, {}}}};
        if (i % 10 == 2) jobs.push_back({{.user = "ada", .key = "taken"}, {{{"a.ring", "other"}}, {}}});
        try {
          ids.at(i) = store(0).submit(jobs).at(0);
        } catch (const Refusal& refusal) {
          EXPECT_EQ(refusal.kind, kKeyConflict);
        }
      });
    }
  }
  for (int i = 0; i < kCallers; ++i) {
    ASSERT_EQ(ids.at(i) == 0, i % 10 == 2);
    if (ids.at(i) == 0) continue;
    EXPECT_EQ(store(0).load_specs({ids.at(i)})[0].variant.files.at(0).text,
              std::to_string(i % 10 == 1 ? 1 : i));
  }
  EXPECT_EQ(submit("last"), first + 50);  // 6 were refused, and 5 repeated another's key.
  EXPECT_LT(replicas_[0]->log.length() - entries, 50);
}

TEST_F(Store, AJobThatAnOlderBuildSavedMayStateTheUsualDepthWhenSentAgain) {
  JobStore::NewJob job{{.user = "ada", .key = "new", .max_depth = 100'000}, {{{"a.ring", "text"}}, {}}};
  const JobId unstated = store(0).submit({job}).at(0);
  replicas_[0]->log.append([&](const JobIndex& index) {
    Submission old = index.find(unstated)->submission;
    ++old.job;
    old.key = old.build = "old";
    return index.last_id() == unstated ? Change{.submissions = {old}} : Change();
  });
  job.submission.states_usual_depth = true;
  EXPECT_THROW(store(0).submit({job}), Refusal);
  job.submission.key = "old";
  EXPECT_EQ(store(0).submit({job}).at(0), unstated + 1);
}

TEST_F(Store, TheFirstResultStandsWithATraceLargerThanARequest) {
  const JobId job = submit("k");
  ASSERT_TRUE(store(0).claim({1, 0, 11}));
  const JobResult violation = {
      R"({"verdict": "violation", "states": 2})", net::random_bytes(4 << 20), {Verdict::kViolation, 2}};
  store(0).save_results({{job, violation}}, 1);
  store(0).save_results({{job, kSafeResult}}, 1);
  const SavedResult saved = ending(job).value();
  EXPECT_EQ(store(1).blobs().load_one(saved.result), violation.json);
  EXPECT_TRUE(store(1).blobs().load_one(saved.trace) == violation.trace);
  EXPECT_TRUE(load_fleet(1).jobs.empty());
}

TEST_F(Store, AnAnswerAboutTheLogIsBoundedByItsBytesCompressedOrNot) {
  constexpr int kEach = 6;
  for (int i = 0; i < 2 * kEach; ++i) {
    const std::string tag = i < kEach ? to_base64(net::random_bytes(700'000)) : std::string(6 << 20, 'x');
    store(0).submit(
        {{{.user = "ada", .key = std::to_string(i), .tags = {{"t", tag}}}, {{{"a.ring", ""}}, {}}}});
  }
  for (const uint64_t length : {0, kEach}) {
    const LogReading reading =
        replicas_[2]->replicas.read_two({length, replicas_[0]->log.id_of(length)}, 60s)[1];
    EXPECT_THAT(reading.entries.size(), testing::AllOf(testing::Gt(0), testing::Lt(4)));
    EXPECT_TRUE(reading.more);
  }
  EXPECT_GT(replicas_[0]->log.used_bytes(), uint64_t{kEach} * 3 * (6 << 20));
}

// Together they are more than one answer of etcd may be.
TEST_F(Store, BlobsAreReadInBoundedAnswers) {
  const std::string bytes = net::random_bytes(500'000);
  BlobBatch batch;
  const std::vector names(420, batch.add(bytes));
  store(0).blobs().save(batch);
  size_t sound = 0;
  store(0).blobs().load_each(names,
                             [&](size_t, const std::optional<std::string>& blob) { sound += blob == bytes; });
  EXPECT_EQ(sound, names.size());
}

TEST_F(Store, LargeWritesAreSpacedOutSinceEtcdKeepsThousandsInMemory) {
  const uint64_t before = replicas_[0]->etcd.status(10s).applied;
  BlobBatch batch;
  batch.add(net::random_bytes(8 << 20));
  store(0).blobs().save(batch);
  EXPECT_GE(replicas_[0]->etcd.status(10s).applied - before, (8 << 20) / (16 << 10));
}

// This etcd answers nothing, and no write is tried twice. So only writes that go at once reach it.
TEST_F(Store, TheEmptyWritesGoTogetherSoThatTheyShareTheirSyncs) {
  boost::asio::io_context io;
  const std::string path = replicas_[0]->folder.socket_path("silent");
  boost::asio::local::stream_protocol::acceptor silent(io, path);
  const EtcdClient etcd(path);
  const JobLog log(etcd, replicas_[0]->replicas, {[] { return false; }, [] { return "no majority"; }});
  EXPECT_THROW(log.space_out({.puts = {{"key", std::string(1 << 20, 'x')}}}), Refusal);

  silent.non_blocking(true);
  int writes = 0;
  for (boost::system::error_code error; silent.accept(error).is_open();) ++writes;
  EXPECT_EQ(writes, 16);
}

TEST(PageSize, NeverRepeatsARequestThatFailedAndShrinksForLargeValues) {
  PageSize page;
  const auto asked = [&](size_t value_bytes) {
    return page
        .read([&](size_t count) { return std::vector(count, KeyValue{"", std::string(value_bytes, 'x')}); })
        .size();
  };
  for (int i = 0; i < 10; ++i) asked(100);
  EXPECT_EQ(asked(1 << 19), PageSize::kMost);
  EXPECT_EQ(asked(1 << 19), PageSize::kMost / 2);
  EXPECT_THROW(page.read([](size_t) -> std::vector<KeyValue> { throw EtcdError("late"); }), EtcdError);
  EXPECT_EQ(asked(100), 1U);
}

TEST_F(Store, ANewSchedulerGetsEveryNoteButOneThatIsTooLarge) {
  constexpr JobId kJobs = 150;
  std::vector<JobStore::NewJob> jobs;
  for (JobId job = 1; job <= kJobs; ++job)
    jobs.push_back({{.user = "ada", .key = std::to_string(job)}, {{{"a.ring", std::to_string(job)}}, {}}});
  store(0).submit(jobs);
  ASSERT_TRUE(store(0).claim({1, 0, 11}));
  for (JobId job = 1; job <= kJobs; ++job) store(0).save_note(job, std::to_string(job), 1);
  EXPECT_THROW(store(0).save_note(1, net::random_bytes(2 << 20), 1), Refusal);
  store(0).save_roster("roster", 1);
  const StoredFleet fleet = load_fleet(1);
  EXPECT_EQ(fleet.roster, "roster");
  ASSERT_EQ(fleet.jobs.size(), kJobs);
  for (const auto& [spec, note] : fleet.jobs) {
    EXPECT_EQ(note, std::to_string(spec.id));
    EXPECT_EQ(spec.variant.files.at(0).text, note);
  }
}

TEST_F(Store, AResultThatCannotBeSavedHoldsUpNoOther) {
  const std::array jobs = {submit("first"), submit("bad"), submit("good")};
  ASSERT_TRUE(store(0).claim({1, 0, 11}));
  std::promise<void> queued;
  std::array<std::promise<WriteFate>, 3> fates;
  SchedulerWrites writes(store(0), 1, [all = queued.get_future().share()](const std::function<void()>& call) {
    call();
    all.wait();
  });
  const auto save = [&](size_t i, const JobResult& result) {
    writes.save_result(jobs.at(i), result, [&, i](WriteFate fate) { fates.at(i).set_value(fate); });
  };
  save(0, kSafeResult);
  fates[0].get_future().wait();  // The writer now waits, so the next two share a write.
  save(1, {.json = "{}", .searched_by = {{"too long for an entry", to_base64(net::random_bytes(2 << 20))}}});
  save(2, kSafeResult);
  queued.set_value();
  EXPECT_EQ(fates[1].get_future().get(), WriteFate::kUnknown);
  EXPECT_EQ(fates[2].get_future().get(), WriteFate::kSaved);
}

TEST_F(Store, ASafeThatRunsAgainUnderAnotherBuildGetsNewWeakenings) {
  JobLog& log = replicas_[0]->log;
  const Submission asked{
      .user = "ada", .key = "k", .params = "{}", .assumptions = true, .weakenings = {{"fabric.cpu", "arm"}}};
  const JobId job = store(0).submit({{asked, {{{"a.ring", ""}}, {}}}}).at(0);
  const JobId old = submit("stands for its weakened job");
  ASSERT_TRUE(store(0).claim({1, 0, 11}));
  log.append([&](const JobIndex& index) {
    if (index.find(job)->ending) return Change();
    return Change{
        .endings = {
            {.job = job, .verdict = "safe", .build = "old", .weakened = {old}, .searched_by = {{"w", "1"}}}}};
  });
  store(0).revoke(std::vector<WorkerRevocation>{{.name = "w"}});
  JobResult again = kSafeResult;
  again.attempt = 1;
  store(0).save_results({{job, again}}, 1);
  EXPECT_THAT(log.read([&](const JobIndex& index) { return index.find(job)->ending.value().weakened; }),
              testing::ElementsAre(old + 1));
}

TEST_F(Store, AJobIsRefusedIfItsWeakenedJobsWouldNotFitAnEntry) {
  JobStore::NewJob job{
      {.user = "ada", .key = "k", .assumptions = true, .weakenings = {{"fabric.cpu", "arm"}}},
      {{{"a.ring", ""}}, {}}};
  job.submission.params = nlohmann::json{{"N", to_base64(net::random_bytes(600'000))}}.dump();
  EXPECT_THAT([&] { store(0).submit({job}); },
              testing::ThrowsMessage<Refusal>(testing::HasSubstr("for each weakening")));
}

TEST_F(Store, TheQueueKeepsRoomForWeakenedJobsAndForOtherUsers) {
  const auto submit_as = [&](const std::string& user, int number, size_t weakenings) {
    const std::string key = std::to_string(number);
    JobStore::NewJob job{{.user = user, .key = key, .params = "{}", .assumptions = true},
                         {{{"a.ring", ""}}, {{"N", key + std::string(1'000'000, '0')}}}};
    for (size_t i = 0; i < weakenings; ++i) job.submission.weakenings[std::to_string(i)] = "1";
    return store(0).submit({job}).at(0);
  };
  const auto is_full = testing::ThrowsMessage<Refusal>(testing::HasSubstr("the queue is full"));
  const JobId first = submit_as("ada", 0, 9);
  Submission large = record(first).submission;
  large.job = first + 1;
  large.key = "large";
  large.text_bytes = 510'000'000;  // That makes 530 of the 536 MB that fit.
  replicas_[0]->log.append([&](const JobIndex& index) {
    return index.find(large.job) == nullptr ? Change{.submissions = {large}} : Change();
  });
  EXPECT_THAT([&] { submit_as("ada", 53, 9); }, is_full);
  submit_as("bob", 54, 9);
  EXPECT_THAT([&] { submit_as("bob", 55, 9); }, is_full);

  ASSERT_TRUE(store(0).claim({1, 0, 11}));
  store(0).save_results({{first, kSafeResult}}, 1);
  EXPECT_EQ(ending(first)->weakened.size(), 9U);
  const QueueLoad load = replicas_[1]->log.read([](const JobIndex& index) { return index.queue_of("ada"); });
  EXPECT_EQ(std::pair(load.jobs, load.weakened), std::pair(1UL, 18UL));
  store(0).save_results({{large.job, {R"({"verdict": "incomplete", "states": 0})"}}}, 1);
  submit_as("ada", 53, 9);
}

TEST_F(Store, ALostTextEndsOnlyItsOwnJobAndIsMendedByTheSameText) {
  const JobId victim = submit("victim");
  const JobId healthy = submit("healthy");
  ASSERT_TRUE(store(0).claim({1, 0, 11}));
  damage_everywhere(first_chunk(record(victim).submission.text));
  ASSERT_EQ(load_fleet(1).jobs.size(), 1U);
  EXPECT_EQ(load_fleet(1).jobs[0].spec.id, healthy);
  EXPECT_THAT(store(0).troubles().lasting(), testing::ElementsAre(testing::HasSubstr("is damaged")));

  // A database that is not yet checked may hold it.
  fs::create_directory(replicas_[2]->folder.path() / "etcd.kept");
  std::ofstream(replicas_[2]->folder.path() / "etcd.kept" / "1") << "old";
  EXPECT_FALSE(store(0).end_unreadable(victim, 1));
  fs::remove_all(replicas_[2]->folder.path() / "etcd.kept");
  EXPECT_TRUE(store(0).end_unreadable(victim, 1));
  EXPECT_THAT(shown(victim).at("reason").get<std::string>(), testing::HasSubstr("text is damaged"));

  EXPECT_EQ(submit("victim"), victim);
  EXPECT_EQ(store(0).load_variant(victim).files.at(0).text, "victim");
  EXPECT_THAT(store(0).troubles().lasting(), testing::IsEmpty());
}

TEST_F(Store, ALostResultIsNotReusedAndIsNeverShownAsSafe) {
  const auto submit_as = [&](const std::string& key) {
    return store(0).submit({{{.user = "ada", .key = key}, {{{"a.ring", "same"}}, {}}}}).at(0);
  };
  const JobId job = submit_as("first");
  ASSERT_TRUE(store(0).claim({1, 0, 11}));
  store(0).save_results({{job, kSafeResult}}, 1);
  ASSERT_TRUE(ending(submit_as("reused")));
  damage_everywhere(first_chunk(ending(job)->result));
  EXPECT_FALSE(ending(submit_as("searched")));
  EXPECT_EQ(shown(job).at("verdict"), "incomplete");
  EXPECT_EQ(shown(job).at("damaged"), true);
}

TEST_F(Store, AnEarlyTraceOfAnotherBuildKeepsItsBuildAndFabric) {
  const JobId job = submit("k");
  ASSERT_TRUE(store(0).claim({1, 0, 11}));
  store(0).save_early_trace(
      job, {early_result(5).json, R"({"build": "old", "fabric": 3})", early_result(5).gist}, 1);
  store(0).save_results(
      {{job,
        {R"({"verdict": "safe", "states": 1, "build": "new", "fabric_version": 4})", "", kSafeResult.gist}}},
      1);
  const nlohmann::json result = shown(job);
  EXPECT_EQ(result.at("verdict"), "violation");
  EXPECT_EQ(result.at("fabric_version"), 3);
  EXPECT_EQ(ending(job)->build, "old");
  EXPECT_THAT(result.at("reason").get<std::string>(), testing::HasSubstr("another build showed"));
}

TEST_F(Store, AJobThatAnotherBuildAcceptedGetsThisBuildsWeakenings) {
  const Variant variant{{{"a.ring", R"(fabric { } host a { } host b { mem y: 0..1; } qp q: a <-> b;
                                       process p on a { write(q, b.y, 1); poll(q); })"}},
                        {}};
  BlobBatch batch;
  const Submission old{.job = 1,
                       .text = batch.add(nlohmann::json(variant).dump()),
                       .params = "{}",
                       .assumptions = true,
                       .weakenings = {{"fabric.gone", "1"}}};
  store(0).blobs().save(batch);
  replicas_[0]->log.append(
      [&](const JobIndex& index) { return index.last_id() == 0 ? Change{{old}} : Change(); });
  ASSERT_TRUE(store(0).claim({1, 0, 11}));
  store(0).save_results({{1, kSafeResult}}, 1);
  const Job job = record(1);
  EXPECT_EQ(job.weakenings(), weakenings_of(build_program(variant)));
  ASSERT_EQ(job.ending->weakened.size(), job.weakenings().size());
  EXPECT_FALSE(record(job.ending->weakened.at(0)).submission.defines.pairs().contains("fabric.gone"));
}

TEST_F(Store, NoJobIsSavedBesideAnOlderCoordinatorNorAnythingElseThatWouldStopIt) {
  const auto format_of = [&](uint64_t number) {
    const std::string bytes = replicas_[0]->replicas.own_values({entry_key(number)}, 10s).at(0);
    return nlohmann::json::parse(expand(bytes)).at("format");
  };
  replicas_[0]->third_is_older = true;
  EXPECT_THROW(submit("k"), Upgrading);
  ASSERT_TRUE(store(0).claim({1, 0, 11}));
  EXPECT_EQ(format_of(1), 2);
  replicas_[0]->third_is_older = false;
  submit("k");
  EXPECT_EQ(format_of(2), 3);
}

TEST_F(Store, OnlyTwoUpgradedCoordinatorsLeaveTheThirdBehind) {
  replicas_[0]->in_reach = 1;
  std::this_thread::sleep_for(10s);
  EXPECT_THROW(submit("k"), Upgrading);
  replicas_[0]->in_reach = 2;
  EXPECT_EQ(submit("k"), 1);
}

TEST_F(Store, TheScrubberGoesOnWhereItWasAfterARestart) {
  constexpr uint64_t kEntries = PageSize::kMost + 8;
  for (uint64_t i = 0; i < kEntries; ++i) submit(std::to_string(i));
  damage_everywhere(entry_key(kEntries - 1));
  Replica& own = *replicas_[0];
  const Gaps gaps(own.replicas, own.kept, {});
  const auto is_mended = [&] {
    return head_of_entry(own.replicas.own_values({entry_key(kEntries - 1)}, 10s).at(0)).has_value();
  };
  for (uint64_t starts = 0; starts < kEntries && !is_mended(); ++starts) {
    own.log.sync();
    Scrubber(own.folder, own.kept, own.replicas, gaps, own.log, own.store.blobs()).step();
  }
  EXPECT_TRUE(is_mended());
}

// The first member has long been ready, and the third starts. Each gets a database while its scrubber rests.
TEST_F(Store, AMemberIsCheckingFromItsFirstReadOfANewDatabaseUntilTheScrubberHasReadIt) {
  for (const int index : {0, 2}) {
    Replica& own = *replicas_.at(index);
    const Gaps gaps(own.replicas, own.kept, {});
    Scrubber scrubber(own.folder, own.kept, own.replicas, gaps, own.log, own.store.blobs());
    const auto is_checking = [&] {
      own.log.sync();
      return own.log.checking();
    };
    scrubber.step();
    if (index == 0) {
      EXPECT_FALSE(is_checking());
    }
    fs::create_directory(own.folder.path() / "etcd.kept");
    std::ofstream(own.folder.path() / "etcd.kept/00000000") << "the database before";
    if (index == 2) own.log.start();
    EXPECT_TRUE(is_checking());
    while (own.kept.has_replaced()) scrubber.step();
    EXPECT_FALSE(is_checking());
  }
}

// What is found from the front may be of a history that was given up.
TEST_F(Store, AGapIsFilledFromTheFrontOnlyOnceNoDiskHasItsLastEntry) {
  submit("first");
  Replica& own = *replicas_[0];
  const uint64_t last = own.log.length() + 3;
  for (const int holder : {2, -1}) {
    bool is_from_the_front = false;
    const Gaps gaps(own.replicas, own.kept, [&](int member, const nlohmann::json& request, Duration) {
      is_from_the_front |= request.contains("after");
      if (!request.contains("first")) return nlohmann::json(is_from_the_front || member == holder);
      const std::map<uint64_t, uint64_t> ids = {{last, 99}};
      return nlohmann::json{{"vouched", last}, {"is_sound", false}, {"is_damaged", false}, {"ids", ids}};
    });
    EXPECT_TRUE(gaps.narrow(own.log));
    EXPECT_EQ(is_from_the_front, holder == -1);
  }
}

TEST_F(Store, ABookmarkIsReplacedOnlyIfTheLogHoldsItAndOnlyOneThatWasSignedCounts) {
  submit("first");
  int alarms = 0;
  Bookmarks here("key", replicas_[0]->log, [&](LogPosition) { ++alarms; });
  const std::string first = here.exchange("", "ada");
  ASSERT_TRUE(store(0).claim({1, 0, 11}));
  EXPECT_EQ(here.exchange(first, "ada"), first);  // Nobody would miss a tenure.
  submit("second");
  const std::string second = here.exchange(first, "ada");
  EXPECT_NE(second, first);

  const Bookmark now = replicas_[0]->log.bookmark();
  const auto sign = [](const std::string& key, const Bookmark& bookmark) {
    const std::string place =
        fmt::format("{}.{}.{}.{}.", bookmark.first_id, bookmark.restored_ms, bookmark.number, bookmark.id);
    return place + "." + to_hex(net::keyed_hash(key, "bookmark " + place).substr(0, 16));
  };
  ASSERT_EQ(sign("key", now), second);
  for (const std::string& harmless :
       {std::string("nonsense"), std::string(5000, '9'), second.substr(1),
        sign("other key", {now.first_id, 0, 99, 1}), sign("key", {now.first_id + 1, 0, 99, 1}),
        sign("key", {now.first_id, unix_time_ms() + 3'600'000, 99, 1})}) {
    EXPECT_EQ(here.exchange(harmless, "ada"), second) << harmless;
    EXPECT_NO_THROW(here.sync());
  }
  EXPECT_EQ(alarms, 0);
  for (const Bookmark& lacked : {Bookmark{now.first_id, 0, now.number + 1, 1},
                                 {now.first_id, 0, now.number, now.id + 1},
                                 {now.first_id, 5, 1, now.first_id}}) {
    Bookmarks judge("key", replicas_[0]->log, [&](LogPosition) { ++alarms; });
    EXPECT_EQ(judge.exchange(sign("key", lacked), "ada"), "");
    EXPECT_THROW(judge.sync(), Refusal);
  }
  EXPECT_EQ(alarms, 3);
}

TEST_F(Store, ARestoredLogChecksTheListsOfItsOwnPastAndReportsOthers) {
  JobLog& log = replicas_[0]->log;
  const BarLists old("old key", log);
  BarLists lists("new key", log);
  ASSERT_TRUE(store(0).claim({1, 0, 11, old.key()}));
  JobResult result = kSafeResult;
  result.searched_by = {{"w", "1"}, {"v", "3"}};
  store(0).save_results({{submit("k"), result}}, 1);
  const std::vector<WorkerRevocation> bars = {{"w", {"1"}}};
  const std::string olds = old.list_of(bars);
  EXPECT_EQ(lists.exchange(olds, "ada"), olds);  // Nothing was lost, so the old key has no say.
  EXPECT_FALSE(lists.has_doubts());

  log.append([](const JobIndex& index) {
    return index.last_restore().at_ms == 0 ? Change{.restores = {{5}}} : Change();
  });
  const std::string strange = BarLists("unknown key", log).list_of(bars);
  EXPECT_EQ(lists.exchange(strange, "ada"), strange);
  EXPECT_THAT(log.troubles().lasting(), testing::Contains(testing::HasSubstr("worker w (1)")));
  const std::vector<WorkerRevocation> not_yet_shown = {{"v", {"3"}}};
  const std::string another = BarLists("unknown key", log).list_of(not_yet_shown);
  EXPECT_EQ(lists.exchange(another, "ada"), another);
  EXPECT_THAT(log.troubles().lasting(), testing::Contains(testing::HasSubstr("worker v (3)")));
  EXPECT_TRUE(record(1).ending);
  const std::vector<WorkerRevocation> without_results = {{"idle", {"2"}}};
  EXPECT_EQ(lists.exchange(BarLists("unknown key", log).list_of(without_results), "ada"), "");
  EXPECT_THAT(log.troubles().lasting(), testing::Contains(testing::HasSubstr("worker idle (2)")));

  EXPECT_FALSE(lists.exchange(olds, "ada"));
  lists.save_missing();
  EXPECT_FALSE(record(1).ending);
  EXPECT_EQ(lists.exchange(strange, "ada"), lists.list_of(bars));
  EXPECT_THAT(log.troubles().lasting(), testing::Not(testing::Contains(testing::HasSubstr("worker w"))));
}

TEST_F(Store, ACancelReachesTheWeakeningsOfAVoidedJob) {
  const Submission first{
      .user = "ada", .key = "k", .params = "{}", .assumptions = true, .weakenings = {{"fabric.losses", "1"}}};
  const JobId job = store(0).submit({{first, {{{"a.ring", ""}}, {}}}}).at(0);
  ASSERT_TRUE(store(0).claim({1, 0, 11}));
  JobResult result = kSafeResult;
  result.searched_by = {{"w", "1"}};
  store(0).save_results({{job, result}}, 1);
  store(0).revoke(std::vector<WorkerRevocation>{{.name = "w"}});
  store(0).cancel({job}, "ada", "ada");
  EXPECT_EQ(replicas_[0]->log.read([](const JobIndex& index) { return index.cancelled().size(); }), 2);
}

TEST_F(Store, ABarListBringsBackAnyNumberOfRevocationsAndUndoesNoUndo) {
  submit("first");
  std::vector<WorkerRevocation> lost(3000);
  for (size_t i = 0; i < lost.size(); ++i)
    lost[i] = {fmt::format("rack{}-w{}.example.org:7420", i % 7, i), {content_hash(std::to_string(i))}};
  JobLog& log = replicas_[0]->log;
  const auto barred = [&] {
    return log.read([](const JobIndex& index) { return index.revoked_workers().names.size(); });
  };
  BarLists lists("key", log);
  const std::string list = lists.list_of(lost);
  for (const std::string& harmless :
       {BarLists("other key", log).list_of(lost), list.substr(2), std::string(".")})
    EXPECT_TRUE(lists.exchange(harmless, "ada"));
  EXPECT_FALSE(lists.has_doubts());
  EXPECT_FALSE(lists.exchange(list, "ada"));
  lists.save_missing();
  EXPECT_EQ(barred(), 3000);

  store(0).revoke(std::vector<WorkerRevocation>{{.name = lost.back().name, .undo = true}});
  EXPECT_TRUE(lists.exchange(list, "ada"));
  lists.save_missing();
  EXPECT_EQ(barred(), 2999);
}

TEST_F(Store, ABarListCarriesEveryIdOfANameThatHasHadMany) {
  submit("first");
  WorkerRevocation order{.name = "w7:7420"};
  for (int i = 0; i < 300; ++i) order.ids.push_back(content_hash(std::to_string(i)));
  store(0).revoke(std::vector{order});
  JobLog& log = replicas_[0]->log;
  const std::vector<WorkerRevocation> bars = log.read([](const JobIndex& index) { return index.bars(); });
  std::vector<std::string> carried;
  for (const WorkerRevocation& bar : bars) carried.insert(carried.end(), bar.ids.begin(), bar.ids.end());
  EXPECT_TRUE(std::ranges::is_permutation(carried, order.ids));
  BarLists lists("key", log);
  EXPECT_TRUE(lists.exchange(lists.list_of(bars), "ada"));
  EXPECT_EQ(lists.present(), lists.list_of(bars));
}

TEST_F(Store, ACoordinatorThatMerelyLagsRaisesNoAlarmOverABookmark) {
  submit("first");
  const std::string bookmark = Bookmarks("key", replicas_[0]->log, {}).exchange("", "ada");
  Bookmarks lagging("key", replicas_[2]->log, [](LogPosition) { ADD_FAILURE(); });
  EXPECT_EQ(lagging.exchange(bookmark, "ada"), "");
  replicas_[2]->log.start();
  lagging.sync();
  EXPECT_EQ(lagging.exchange(bookmark, "ada"), bookmark);
}

TEST(KeptDatabases, FindAValueThatCrossesABlockAndKeepTheOldestAndTheNewest) {
  const fs::path root = fs::temp_directory_path() / ("ringcheck-kept-" + std::to_string(getpid()));
  const Folder folder(root, 0);
  const KeptDatabases kept(folder);
  const fs::path database = folder.data() / "member" / "snap" / "db";
  fs::create_directories(database.parent_path());
  for (const char* value : {"one", "two", "six", "ten"}) {
    fs::remove(database);
    std::ofstream(database).seekp((16 << 20) - 4)
        << "\x0a\x05log/1\x10\x81\x01\x18\x02\x20\x01\x2a\x03" << value;
    kept.keep();
    kept.keep();
  }
  EXPECT_THAT(kept.salvage("log/")["log/1"], testing::ElementsAre("one", "six"));
  kept.release();
  EXPECT_EQ(fs::hard_link_count(database), 1U);
  fs::remove_all(root);
}

// What a snapshot from a damaged leader does: the same entry is missing in every database that is asked.
TEST_F(Store, AMemberNeverDeniesAnEntryThatItVouchedFor) {
  submit("first");
  submit("second");
  ending(2);
  replicas_[0]->etcd.commit({.deletes = {entry_key(2)}}, 10s);
  EXPECT_THROW(store(2).claim({1, 2, 22}), Refusal);
  EXPECT_LT(replicas_[2]->log.length(), 2U);
}

class LongStore : public Store {
 protected:
  static constexpr uint64_t kEntries = 1500;

  // Entry N has the id N.
  LongStore() {
    Transaction transaction;
    for (uint64_t number = 1; number <= kEntries; ++number) {
      const LogEntry entry{.id = number,
                           .previous = number - 1,
                           .change = {.submissions = {{.job = number, .key = std::to_string(number)}}}};
      transaction.puts.push_back({entry_key(number), encode_entry(entry).value()});
    }
    replicas_[2]->etcd.commit(transaction, 60s);
    for (bool is_in_file = false; !is_in_file; std::this_thread::sleep_for(10ms)) {
      replicas_[2]->kept.visit_database(
          entry_key(kEntries), [&](const KeyValue& pair) { is_in_file |= pair == transaction.puts.back(); });
    }
    for (const int index : {0, 1}) replicas_.at(index)->log.await_change(kEntries - 1, 60s);
  }
};

TEST_F(LongStore, IsReadFromTheDatabasesFile) {
  const std::vector<StoredEntry> entries = replicas_[2]->replicas.read_ahead({10, 10}, 10s);
  ASSERT_EQ(entries.size(), kEntries - 11);
  for (uint64_t place = 0; place < entries.size(); ++place) EXPECT_EQ(entries[place].id, 11 + place);
  replicas_[2]->log.start();
  replicas_[2]->log.await_change(kEntries - 1, 60s);
  EXPECT_EQ(replicas_[2]->log.read([](const JobIndex& index) { return index.jobs().size(); }), kEntries);
}

TEST_F(LongStore, TakesNoEntryOnTheWordOfTheFileAlone) {
  Replica& own = *replicas_[2];
  const auto read_with = [&](uint64_t first_false, const std::optional<LogEntry>& marker = {}) {
    const auto visit_file = [&](const std::string&, const std::function<void(const KeyValue&)>& visit) {
      const auto id_of = [&](uint64_t number) { return number < first_false ? number : number + kEntries; };
      for (uint64_t number = 1; number <= kEntries; ++number)
        visit({entry_key(number), encode_entry({id_of(number), id_of(number - 1)}).value()});
      if (marker) visit({entry_key(marker->id), encode_entry(*marker).value()});
    };
    const auto call = [&](int member, const nlohmann::json& request, Duration) {
      return replicas_.at(member)->replicas.answer(request);
    };
    return Replicas(2, own.etcd, own.high_water, {[](int) { return true; }, call, {}, visit_file})
        .read_ahead({}, 10s);
  };
  EXPECT_TRUE(read_with(700).empty());
  EXPECT_EQ(read_with(kEntries + 1).size(), kEntries - 1);
  EXPECT_LT(read_with(kEntries + 1, LogEntry{.id = 900, .previous = 899, .lost = true}).size(), 900)
      << "the entry lingers in a page that is no longer in use";
  own.high_water.reset({.entries = 700, .last_id = 1});
  EXPECT_TRUE(read_with(kEntries + 1).empty()) << "it has vouched for another entry there";
}

TEST_F(Store, JobsThatEndUnsearchedShareOneResult) {
  ASSERT_TRUE(store(0).claim({1, 0, 11}));
  std::vector<std::pair<JobId, JobResult>> results;
  for (const std::string slots : {"1", "2}"}) {
    const Result result =
        make_result_without_compiling({{{"a.ring", ""}}, {{"SLOTS", slots}}}, {"cancelled"});
    results.push_back({submit(slots), {result.json}});
  }
  store(0).save_results(results, 1);
  EXPECT_EQ(ending(1).value().result, ending(2).value().result);
  EXPECT_EQ(shown(2).at("reason"), "cancelled");
}

TEST_F(Store, AJobKeepsTheIdentityThatEarlierReleasesGaveIt) {
  const Variant variant{{{"a.ring", "zoë \"\n"}}, {{"B", "2"}, {"A", "1"}}};
  const Submission job{.user = "ada", .key = "k", .max_states = 5, .max_depth = 6, .exhaustive = true};
  const nlohmann::json question{nlohmann::json(Variant{variant.files, {}}).dump(), variant.defines, 5, 6,
                                "exhaustive"};
  EXPECT_EQ(record(store(0).submit({{job, variant}}).at(0)).submission.identity,
            content_hash(question.dump()));
}

TEST_F(Store, AnIndexThatIsAheadOfTheLogOrBesideItGetsNoAnswer) {
  ending(submit("first"));
  const uint64_t id = replicas_[1]->high_water.mark().last_id;
  EXPECT_NO_THROW(replicas_[1]->replicas.read_two({1, id}, 10s));
  EXPECT_THROW(replicas_[1]->replicas.read_two({2, id}, 10s), EtcdError);
  EXPECT_THROW(replicas_[1]->replicas.read_two({1, id + 1}, 10s), EtcdError);
}

TEST_F(Store, AProposalWithoutAMajorityHasAnUnknownFateAndASubmissionIsRefused) {
  submit("k");
  replicas_[1]->process.stop();
  replicas_[2]->process.stop();
  const auto code_of = [](const auto& call) -> std::string {
    try {
      call();
    } catch (const Refusal& refusal) {
      return refusal.kind.code;
    }
    return "saved";
  };
  EXPECT_EQ(code_of([&] { submit("other"); }), "unavailable");
  EXPECT_EQ(code_of([&] { store(0).claim({1, 0, 11}); }), "fate_unknown");
}

}  // namespace
}  // namespace ringcheck::coordinator

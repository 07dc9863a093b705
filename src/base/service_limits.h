// The limits that clients, coordinators and workers must agree on, and how they depend on each other.
// docs/api.md states those that users meet.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace ringcheck {

// A result's way: from a worker in one message, into the store as blobs, and to a client in one answer.
inline constexpr size_t kMaxTraceBytes = size_t{512} << 20;
inline constexpr size_t kLongestMessageBytes = size_t{1} << 30;   // A trace and the rest of its result.
inline constexpr uint64_t kMaxExpandedBytes = uint64_t{1} << 30;  // Of a blob.
inline constexpr uint64_t kMaxReplyBytes = uint64_t{1} << 30;

static_assert(2 * kMaxTraceBytes <= kLongestMessageBytes);
static_assert(kLongestMessageBytes <= kMaxExpandedBytes && kMaxExpandedBytes <= kMaxReplyBytes);

// A submission's way: from a client in batches, into one entry of the log, and to the other coordinators.
inline constexpr size_t kMaxJobsInRequest = 1000;
inline constexpr size_t kMostEntryBytesARequest = size_t{512} << 10;  // A batch, unless it is one job.
inline constexpr size_t kMaxTransactionBytes = 1 << 20;
inline constexpr size_t kEtcdRequestBytes = 3 << 19;  // etcd's own limit.
inline constexpr size_t kMaxExpandedEntryBytes = 32 << 20;
inline constexpr size_t kMaxPeerMessageBytes = 64 << 20;

static_assert(kMostEntryBytesARequest < kMaxTransactionBytes && kMaxTransactionBytes < kEtcdRequestBytes);
static_assert(kMaxTransactionBytes <= kMaxExpandedEntryBytes && kMaxExpandedEntryBytes <= kMaxExpandedBytes);
static_assert(2 * kMaxTransactionBytes < kMaxPeerMessageBytes, "bytes travel there as text");

// What a connection to the API may make a coordinator hold.
inline constexpr uint32_t kMaxHeaderBytes = 16 << 10;
inline constexpr uint32_t kMaxBookmarkBytes = 200;
inline constexpr size_t kReadBufferBytes = 64 << 10;  // A chunk's header and the trailer must fit too.
inline constexpr uint64_t kMaxBodyBytes = 32 << 20;
inline constexpr size_t kMaxBodyValues = 500'000;
inline constexpr size_t kMaxRequestsOfAll = 4096;
inline constexpr size_t kMaxRequestsOfUser = 1024;
inline constexpr size_t kAssuredRequestsOfUser = 64;  // Whatever the others have under way.
inline constexpr size_t kAnswerPieceBytes = 4 << 20;  // A longer list of jobs is made and sent in pieces.

// Only a submission is parsed in a helper. Any other body is parsed in the coordinator, and so must be small.
inline constexpr size_t kMaxSmallBodyBytes = 1 << 20;
inline constexpr size_t kMaxSmallBodyValues = 5000;
inline constexpr size_t kMaxWorkersInRequest = 4096;
inline constexpr size_t kParsedValueBytes = 128;  // What a JSON value takes in memory, besides its text.

static_assert(kMaxJobsInRequest < kMaxSmallBodyValues && kMaxWorkersInRequest < kMaxSmallBodyValues);

// One cancel can name a full queue. It is parsed in a reading turn.
inline constexpr size_t kMaxJobsInCancel = 30'000;
inline constexpr size_t kMaxCancelBodyValues = kMaxJobsInCancel + 100;

// The record of a run is one request and one entry of the log. It is parsed in a checking turn.
inline constexpr size_t kMostVariantsOfManifest = 10'000;
inline constexpr size_t kMostRunKeyBytes = 100;  // An entry and its key.
inline constexpr size_t kMostOriginBytes = 1024;
inline constexpr size_t kMaxRunBodyBytes = 2 << 20;
inline constexpr size_t kMaxRunBodyValues = 2 * kMostVariantsOfManifest + 100;

static_assert(kMostVariantsOfManifest * kMostRunKeyBytes < kMaxTransactionBytes);

// A report holds so much of each of its two nights' results, once parsed. Its rows past so much are abridged.
inline constexpr uint64_t kJudgedAtOnceBytes = 8 << 20;
inline constexpr uint64_t kWholeRowsBytes = 16 << 20;
inline constexpr uint64_t kReportBytes = 128 << 20;  // With the tags of 3,000 jobs, and the abridged rows.
inline constexpr uint64_t kKeptReportBytes = 16 << 20;

// Each of these holds for requests' bodies, and again for answers that have not been read yet.
inline constexpr uint64_t kHeldBytesOfAll = 256 << 20;
inline constexpr uint64_t kHeldBytesOfUser = 128 << 20;
inline constexpr uint64_t kAssuredBytesOfUser = 1 << 20;  // Whatever the others hold.

// How many requests may do each kind of work at once.
inline constexpr size_t kStoreTurns = 64;
inline constexpr size_t kReadingTurns = 8;
inline constexpr size_t kCheckingTurns = 4;
inline constexpr size_t kTraceTurns = 1;
inline constexpr size_t kReportTurns = 2;
inline constexpr uint64_t kSmallSubmissionBytes = 256 << 10;  // A larger one is saved in its checking turn.

// A coordinator's helper processes, for one request. The time is the processor's.
inline constexpr uint64_t kCheckingBytes = 448 << 20;
inline constexpr uint64_t kPageBytes = 768 << 20;
inline constexpr size_t kMaxPagedTraceBytes = 32 << 20;
inline constexpr std::chrono::seconds kHelperTime{20};

// A coordinator refuses a request that it has not carried out within kLongestWork, not counting the time-out
// of a wait. Until then it tells a client who asks that it is still at it.
inline constexpr std::chrono::seconds kLongestWork{120};
inline constexpr std::chrono::seconds kSignOfLifeGap{1};
inline constexpr std::chrono::seconds kFirstClientTimeout{3};
inline constexpr std::chrono::seconds kLongestHold{60};
inline constexpr std::chrono::seconds kLongestClientWait{200};

static_assert(kMostEntryBytesARequest < kMaxBodyBytes && kMaxPagedTraceBytes <= kMaxTraceBytes);
static_assert(kMaxHeaderBytes <= kReadBufferBytes);
static_assert(kMaxBodyBytes <= kHeldBytesOfUser && 2 * kHeldBytesOfUser <= kHeldBytesOfAll);
static_assert(kAnswerPieceBytes * kReadingTurns <= kHeldBytesOfUser);
static_assert((kCheckingTurns + kTraceTurns) * kHelperTime < kLongestWork, "helpers may share one core");
static_assert(2 * kSignOfLifeGap < kFirstClientTimeout);
static_assert(kLongestWork + kLongestHold < kLongestClientWait);

// The memory of a coordinator with its etcd and its helpers, at the default quota.
inline constexpr uint64_t kCoordinatorBytes = uint64_t{4} << 30;  // What docs/operations.md asks for.
inline constexpr uint64_t kDefaultQuotaBytes = uint64_t{8} << 30;

// A byte of the jobs' records counts as so many of the quota, of which new jobs may fill three quarters.
inline constexpr uint64_t kRecordWeight = 6;
constexpr uint64_t most_record_bytes(uint64_t quota_bytes) { return quota_bytes / 4 * 3 / kRecordWeight; }

// The scheduler's texts, of jobs that were submitted and of those that weaken another.
inline constexpr uint64_t kQueuedTextBytes = 640 << 20;
inline constexpr uint64_t kFedTextBytes = 256 << 20;

// etcd keeps its last 15,000 writes and all its keys, and as much garbage again.
inline constexpr uint64_t kMeanWriteBytes = 16 << 10;
inline constexpr uint64_t kEtcdKeyBytes = 150 << 20;
inline constexpr uint64_t kEtcdBytes = 2 * (15'000 * kMeanWriteBytes + kEtcdKeyBytes);

inline constexpr uint64_t kRequestBytes =
    2 * kHeldBytesOfAll + kStoreTurns * kMaxSmallBodyValues * kParsedValueBytes +
    kReadingTurns * kMaxCancelBodyValues * kParsedValueBytes + kReportTurns * kReportBytes + kKeptReportBytes;

// The helpers share this with a trace that is being loaded, and also what the records and texts leave unused.
inline constexpr uint64_t kLeastAllowanceBytes = 512 << 20;

static_assert(kCheckingBytes <= kLeastAllowanceBytes && kMaxTraceBytes <= kLeastAllowanceBytes);
static_assert(most_record_bytes(kDefaultQuotaBytes) + kQueuedTextBytes + kFedTextBytes + kEtcdBytes +
                  kRequestBytes + kLeastAllowanceBytes <=
              kCoordinatorBytes);

}  // namespace ringcheck

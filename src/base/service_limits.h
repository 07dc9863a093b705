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

inline constexpr uint64_t kCoordinatorBytes = uint64_t{4} << 30;  // What docs/operations.md asks for.

static_assert(kMostEntryBytesARequest < kMaxBodyBytes && kMaxPagedTraceBytes <= kMaxTraceBytes);
static_assert(kMaxTraceBytes <= kPageBytes, "a turn at traces holds a trace or a helper");
static_assert(kMaxHeaderBytes <= kReadBufferBytes);
static_assert(kMaxBodyBytes <= kHeldBytesOfUser && 2 * kHeldBytesOfUser <= kHeldBytesOfAll);
static_assert(kAnswerPieceBytes * kReadingTurns <= kHeldBytesOfUser);
static_assert(2 * kHeldBytesOfAll + kCheckingTurns * kCheckingBytes + kTraceTurns * kPageBytes <=
              kCoordinatorBytes / 4 * 3);
static_assert(kStoreTurns * (kMaxSmallBodyBytes + kMaxSmallBodyValues * kParsedValueBytes) +
                      kReportTurns * kReportBytes + kKeptReportBytes + kCheckingBytes <=
                  kCoordinatorBytes / 4,
              "the last is the helper that compiles for reports and the store");
static_assert((kCheckingTurns + kTraceTurns) * kHelperTime < kLongestWork, "helpers may share one core");
static_assert(2 * kSignOfLifeGap < kFirstClientTimeout);
static_assert(kLongestWork + kLongestHold < kLongestClientWait);

}  // namespace ringcheck

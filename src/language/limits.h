// The limits on a variant, as docs/language.md states them. The front end refuses a variant past any of
// them, so the layers below may rely on them.
#pragma once

#include <cstdint>

namespace ringcheck::limits {

inline constexpr int64_t kSourceBytes = 1 << 20;  // All files together.
inline constexpr int64_t kFiles = 64;
inline constexpr int64_t kNameBytes = 128;
inline constexpr int64_t kStringBytes = 1024;  // Also a file's name.
inline constexpr int64_t kNesting = 200;       // Of an expression; and of blocks and calls together.

inline constexpr int64_t kHosts = 256;
inline constexpr int64_t kThreads = 256;
inline constexpr int64_t kRevokers = 60;  // The threads of one host that have a `revoke`.
inline constexpr int64_t kQueuePairs = 256;
inline constexpr int64_t kStreams = 256;
inline constexpr int64_t kSharedQueues = 64;  // Completion queues; and pools.
inline constexpr int64_t kRegions = 64;
inline constexpr int64_t kLocks = 256;
inline constexpr int64_t kTimers = 32;
inline constexpr int64_t kElements = 16'384;  // Words of all hosts; and elements of all `var` arrays.
inline constexpr int64_t kSpanWords = 64;
inline constexpr int64_t kDepth = 4096;           // And the size of a pool or a completion queue.
inline constexpr int64_t kUnplaced = 4 * kDepth;  // And `notices` and `stale`, whose defaults follow `depth`.
inline constexpr int64_t kStores = 1024;
inline constexpr int64_t kMixesOfFaults = 4096;  // That `may_abort` can tell apart.
inline constexpr int64_t kFaults = 255;          // Of each kind.
inline constexpr int64_t kMessages = 1'000'000'000;
// Range analysis takes a length of `any` to be so long at most. A count therefore fits no narrower type.
inline constexpr int64_t kLongestLength = int64_t{1} << 62;
inline constexpr int64_t kUnorderedMessages = 16'384;
inline constexpr int64_t kArms = 4096;          // Of one `choose`.
inline constexpr int64_t kAnyValues = 1 << 24;  // Checked here only if both bounds are constant.

// These two count all threads, with routines inlined.
inline constexpr int64_t kInstructions = 100'000;
inline constexpr int64_t kTerms = 1'000'000;

}  // namespace ringcheck::limits

// The frames that workers and the scheduler read from their links.
#include "base/error.h"
#include "fuzz/target.h"
#include "net/endpoint.h"
#include "scheduler/protocol.h"

namespace ringcheck {
namespace {

template <typename Parse>
void may_refuse(Parse parse) {
  try {
    parse();
  } catch (const InputError&) {
    return;
  }
}

// Whatever decodes must encode to bytes that are a fixed point.
template <typename Decode>
void check_round_trip(net::ByteView payload, Decode decode) {
  net::Bytes bytes;
  may_refuse([&] { bytes = fleet::encode(decode(payload)); });
  ensure(bytes.empty() || fleet::encode(decode(bytes)) == bytes, "a message changed on its way");
}

}  // namespace

std::vector<std::string> fuzz_seeds() {
  using namespace fleet;
  const Report report{3, {{.job = 1, .identity = "id", .status = {.suspects = {4}, .released = {5}}}}, {6}};
  const JobSpec job{1, "ada", {{{"a.ring", "text"}}, {{"N", "4"}}}, 9, 9};
  const Group group{{1, 2, {2}, {3}}, {{2, 7, "a:1"}, {3, 8, "b:1"}}};
  std::vector<std::string> seeds;
  for (const net::Bytes& payload :
       {encode(Hello{1, "w", "w:1", 2, 3, {4}, report}), encode(report),
        encode(Finished{1, "id", {"{}", "t"}}), encode(Start{std::make_shared<JobSpec>(job), 2}),
        encode(Assign{1, std::make_shared<Group>(group)})}) {
    seeds.emplace_back(payload.begin(), payload.end());
  }
  return seeds;
}

}  // namespace ringcheck

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace ringcheck;
  const net::ByteView bytes(data, size);
  check_round_trip(bytes, fleet::decode_from_worker);
  check_round_trip(bytes, fleet::decode_to_worker);
  return 0;
}

// ringcheck-prover: the child in which a job tries a proof by induction. Only ringcheck starts it.
#include <cstdio>

#include "base/build_id.h"
#include "base/child_messages.h"
#include "base/wire.h"
#include "induction/prove.h"

int main(int count, char** arguments) {
  using namespace ringcheck;
  if (count != 2 || arguments[1] != kChildArgument) {
    std::fputs("ringcheck starts this program when it needs it. See `ringcheck --help`.\n", stderr);
    return 2;
  }
  serve_as_child([](std::string_view bytes) {
    const auto request = wire::decode<induction::Request>(bytes);
    if (!request || request->build != build_id()) {
      std::fputs("ringcheck-prover is not of the same build as ringcheck. Install the two together.\n",
                 stderr);
      std::_Exit(2);
    }
    return wire::encode(induction::answer(*request));
  });
}

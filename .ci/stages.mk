# The stages of .ci/run and what each needs. Make starts them in the order of `all`, so the longest chain comes first.
STAGES := build install releases test audit arm windows mobile bindings swift typescript http console clippy release-build fleet s3 deploy benchmarks lint known-bugs
.PHONY: all $(STAGES)
all: $(STAGES)

test known-bugs audit bindings swift typescript http console fleet s3 deploy: build
known-bugs audit arm windows mobile bindings swift typescript http console s3 deploy lint: install
# The scripts need the released programs, the wheel that `bindings` installs and the package that `typescript` packs.
known-bugs: releases bindings typescript
# They take every core, and many have timeouts, so they follow all other stages of this run.
known-bugs: $(filter-out known-bugs,$(patsubst all,$(STAGES),$(or $(MAKECMDGOALS),all)))
# Its machines follow a schedule by the wall clock, so it must not compete with a compiler.
fleet: releases arm windows mobile bindings swift clippy release-build benchmarks

$(STAGES):
	@bash .ci/stage $@

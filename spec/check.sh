#!/usr/bin/env bash
# Checks the models in this directory with spin: the protocol has no violation, each mutation has
# one, and the useful states are reachable. Needs spin and a C compiler.
#
# usage: spec/check.sh [--full]     --full adds larger bounds: about 35 minutes and 7 GB
set -euo pipefail

spec_directory=$(dirname "$(realpath "$0")")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# The larger bounds need the memory of the machine.
max_search_count=$(($(nproc) < 8 ? $(nproc) : 8))
[[ ${1:-} == --full ]] && max_search_count=1
search_count=0

# check_model EXPECTED MACRO... starts search_states in the background, once fewer than max_search_count are running.
check_model() {
  while (($(jobs -rp | wc -l) >= max_search_count)); do
    wait -n || true
  done
  search_count=$((search_count + 1))
  (mkdir "$search_count" && cd "$search_count"; search_states "$@"; touch ../"$search_count.passed") &
}

# search_states EXPECTED MACRO... searches all states. EXPECTED is "safe", "violation" or "reachable".
search_states() {
  local expected=$1 actual=incomplete optimization=-O0
  shift
  [[ $expected == safe ]] && optimization=-O2
  spin -o2 -a "${@/#/-D}" "$spec_directory/$model"
  cc "$optimization" -w -DSAFETY -DNOREDUCE -DMEMLIM=16000 -o pan pan.c
  ./pan -E -n -m100000 -w24 >output.txt || true
  if grep -Eq 'assertion violated.*(isInForce|isConfirmed)' output.txt; then
    actual=reachable
  elif grep -Eq 'assertion violated.*(committedLog|termsWithLeader|commitIndex|requiredVersion|hasLost|knownSerial|awaitedBaseline|hosts)' output.txt; then
    actual=violation
  elif grep -Eq 'assertion violated.*(grantTerm|wereAllSilent|recordedVersion|witnessSet|isStopped)' output.txt; then
    actual=reachable
  elif grep -q 'errors: 0' output.txt && ! grep -Eq 'not completed|depth too small' output.txt; then
    actual=safe
  fi
  printf '%-10s %10s states  %s\n' "$actual" "$(awk '/states, stored/ { print $1 }' output.txt)" "$model $*"
  if [[ $actual != "$expected" ]]; then
    cat output.txt
    echo "error: the result is $actual, expected $expected" >&2
    exit 1
  fi
}

model=placement.pml
# INTACT is the bit set of replicas that never lose data.
check_model safe INTACT=0 MAX_RESTARTS=1
check_model reachable INTACT=0 MAX_RESTARTS=0 WITNESS_MOVES
check_model violation INTACT=60 MAX_RESTARTS=3 MUTATION_NO_PLACEMENT_READ
check_model violation INTACT=0 MAX_RESTARTS=0 MUTATION_DELETE_BEFORE_RECORD
# Here a majority of the first configuration of the system shard returns with old disks.
two_moves=(SYSTEM_SHARD LAST_INDEX=5 INTACT=60 MAX_RESTARTS=3)
check_model safe "${two_moves[@]}"
check_model reachable "${two_moves[@]}" WITNESS_MOVES
check_model violation "${two_moves[@]}" MUTATION_NO_WITNESSES
check_model violation "${two_moves[@]}" MUTATION_PROMOTE_UNWITNESSED
if [[ ${1:-} == --full ]]; then
  check_model safe INTACT=60 MAX_RESTARTS=3
  check_model safe INTACT=0 MAX_RESTARTS=2
  check_model safe SYSTEM_SHARD INTACT=60 MAX_RESTARTS=3
  for intact in 56 54 45; do
    check_model safe SYSTEM_SHARD LAST_INDEX=5 "INTACT=$intact" MAX_RESTARTS=3
  done
fi

model=witnesses.pml
check_model safe MAX_VERSION=3 MAX_ERASURES=1
check_model reachable MAX_VERSION=3 MAX_ERASURES=0 WITNESS_REPLACED
for mutation in CHANGE_UNCONFIRMED REPLACE_AT_ONCE EMPTY_ANSWER_COUNTS NO_INCARNATION OWN_WITNESSES_ONLY; do
  check_model violation MAX_VERSION=3 MAX_ERASURES=1 "MUTATION_$mutation"
done

model=progress.pml
check_model safe MAX_LENGTH=3 MAX_RESTARTS=2
check_model reachable MAX_LENGTH=3 MAX_RESTARTS=1 WITNESS_STOP
for mutation in NO_WITNESSES ONE_ANSWER INDEX_ONLY REUSE_TERM; do
  check_model violation MAX_LENGTH=3 MAX_RESTARTS=1 "MUTATION_$mutation"
done
check_model safe MAX_LENGTH=2 MAX_RESTARTS=2 ACKNOWLEDGEMENTS
check_model violation MAX_LENGTH=2 MAX_RESTARTS=1 ACKNOWLEDGEMENTS MUTATION_ANSWER_BEFORE_SAVE
check_model safe MAX_LENGTH=2 MAX_RESTARTS=2 HOSTS
check_model violation MAX_LENGTH=2 MAX_RESTARTS=1 HOSTS MUTATION_ONE_HOST

model=rejoin.pml
# CANDIDATES is the number of nodes that campaign. DAMAGEABLE is the bit set of
# nodes that may lose data. ROLLBACK=0 allows only an empty disk.
old_disk=(NODES=3 CANDIDATES=3 DAMAGEABLE=1 ROLLBACK=1 ASYNC_WRITES=0 MAX_TERM=2 MAX_LENGTH=2)
cold_start=(NODES=3 CANDIDATES=1 DAMAGEABLE=3 ROLLBACK=0 ASYNC_WRITES=1 MAX_TERM=2 MAX_LENGTH=1 MAX_RESTARTS=3)

check_model safe "${old_disk[@]}" MAX_RESTARTS=1
check_model reachable "${old_disk[@]}" MAX_RESTARTS=1 WITNESS_GRANT
for mutation in NO_REJOIN QUORUM_OF_REPORTS GRANT_WITHOUT_MARKER KEEP_OLD_TERM NO_ABSTENTION \
  NO_VOTE_FLOOR CAMPAIGN_WHILE_FENCED NO_PROGRESS_RESET; do
  check_model violation "${old_disk[@]}" MAX_RESTARTS=1 "MUTATION_$mutation"
done

check_model safe "${cold_start[@]}"
check_model reachable "${cold_start[@]}" WITNESS_COLD_START

if [[ ${1:-} == --full ]]; then
  two_empty_disks=(NODES=5 LOST_LEADER_WRITE DAMAGEABLE=6 ROLLBACK=0 ASYNC_WRITES=1 MAX_TERM=2 MAX_LENGTH=1 MAX_RESTARTS=3)
  check_model violation "${two_empty_disks[@]}" MUTATION_NO_ROUNDS
  check_model safe "${two_empty_disks[@]}"
  check_model safe "${old_disk[@]}" MAX_RESTARTS=2
  check_model safe NODES=3 CANDIDATES=3 DAMAGEABLE=1 ROLLBACK=0 ASYNC_WRITES=1 MAX_TERM=2 MAX_LENGTH=1 MAX_RESTARTS=3
  check_model safe NODES=3 CANDIDATES=3 DAMAGEABLE=1 ROLLBACK=0 ASYNC_WRITES=0 MAX_TERM=3 MAX_LENGTH=2 MAX_RESTARTS=1
  check_model safe NODES=5 CANDIDATES=2 DAMAGEABLE=4 ROLLBACK=0 ASYNC_WRITES=0 MAX_TERM=2 MAX_LENGTH=1 MAX_RESTARTS=1
fi

model=removal_stamps.pml
check_model safe
check_model safe ROLLBACK
check_model reachable WITNESS_REMOVED_PEER
for mutation in IGNORE_STAMP IGNORE_LIST PEER_FORGETS_LIMIT NO_CONFIRMATION_BASELINE SKIP_BEFORE_CONFIRMATION; do
  check_model violation ROLLBACK "MUTATION_$mutation"
done
# Each of these stops a server whose disk is sound.
for mutation in STAMP_BEFORE_CONFIRMATION CONFIRM_AT_ONCE STAY_PROVISIONAL; do
  check_model violation "MUTATION_$mutation"
done
if [[ ${1:-} == --full ]]; then
  check_model safe MAX_INDEX=4 MAX_REMOVALS=2
  check_model safe MAX_INDEX=4 MAX_REMOVALS=2 ROLLBACK
fi

model=servers.pml
# RESTARTING, STOPPING, REMOVABLE, JOINING and FRONTENDS are bit sets of servers.
restart=(MAX_FAULTS=1 RESTARTING=1)
removed_peer=(MAX_FAULTS=2 RESTARTING=1 REMOVABLE=2)
stopped_gateway=(MAX_FAULTS=2 RESTARTING=1 STOPPING=1 REMOVABLE=1)
check_model safe MAX_FAULTS=1 RESTARTING=3 JOINING=1
check_model safe "${restart[@]}" INACTIVE
check_model safe "${restart[@]}" STOPPING=1 DELAYED_REQUEST
check_model safe "${restart[@]}" STOPPING=1 REMOVABLE=1 FRONTENDS=1
check_model safe "${stopped_gateway[@]}"
check_model reachable "${restart[@]}" WITNESS_PEER_START
check_model reachable "${stopped_gateway[@]}" WITNESS_STOPPED_GATEWAY
check_model reachable "${restart[@]}" STOPPING=1 FRONTENDS=1 WITNESS_HANDOVER
# An old disk is harmless, except with a removed peer and no quorum. removal_stamps.pml covers that case.
check_model safe MAX_FAULTS=2 RESTARTING=1 ROLLBACK
check_model safe "${removed_peer[@]}"
check_model safe "${removed_peer[@]}" ROLLBACK_WITH_QUORUM
check_model violation "${removed_peer[@]}" ROLLBACK
check_model violation "${restart[@]}" ROLLBACK MUTATION_SAVED_LIMIT
for mutation in NO_READ ANY_BARRIER_COUNT ANY_LIST_INDEX IGNORE_SAVED_ACTIVATION; do
  check_model violation "${restart[@]}" "MUTATION_$mutation"
done
for mutation in READ_BEFORE_LISTING STALE_LIST; do
  check_model violation MAX_FAULTS=0 JOINING=1 "MUTATION_$mutation"
done
for mutation in REMOVED_PEER_ANSWERS IGNORE_SAVED_REMOVAL CONFIRM_UNSAVED; do
  check_model violation "${removed_peer[@]}" "MUTATION_$mutation"
done
for mutation in NO_REMOVAL_BASELINE REJOIN_WHILE_SERVING ACCEPT_OLD_JOIN; do
  check_model violation MAX_FAULTS=2 MAX_INDEX=5 REMOVABLE=1 DELAYED_REQUEST "MUTATION_$mutation"
done
for mutation in KEEP_STOPS NO_UNCONFIRMED_INDEX; do
  check_model violation "${stopped_gateway[@]}" "MUTATION_$mutation"
done
check_model violation "${restart[@]}" STOPPING=1 DELAYED_REQUEST MUTATION_ACCEPT_OLD_STOP
for mutation in ANY_PROCESS NO_RESTART_BASELINE REMOVED_FRONTEND_OFFLOADS SKIP_STOPPED_FRONTEND; do
  check_model violation "${restart[@]}" STOPPING=1 REMOVABLE=1 FRONTENDS=1 "MUTATION_$mutation"
done
if [[ ${1:-} == --full ]]; then
  check_model violation MAX_FAULTS=2 RESTARTING=3 MUTATION_UNVERIFIED_PEER_ANSWERS
  check_model violation MAX_FAULTS=2 RESTARTING=3 STOPPING=1 MUTATION_IGNORE_CRASH
  check_model violation "${stopped_gateway[@]}" MAX_INDEX=5 MUTATION_CONFIRM_AT_ONCE
  handover=(MAX_FAULTS=2 RESTARTING=1 STOPPING=1 FRONTENDS=1)
  check_model violation "${handover[@]}" MAX_INDEX=5 MAX_PEER_BARRIERS=0 ROLLBACK MUTATION_ANY_PREDECESSOR
  check_model safe "${handover[@]}" ROLLBACK
  check_model safe MAX_FAULTS=2 MAX_INDEX=5 RESTARTING=3 STOPPING=1 REMOVABLE=1
  check_model safe MAX_FAULTS=2 RESTARTING=3 ROLLBACK MAX_PEER_BARRIERS=2
  check_model safe MAX_FAULTS=2 RESTARTING=1 REMOVABLE=1 DELAYED_REQUEST
  check_model safe MAX_FAULTS=2 RESTARTING=1 REMOVABLE=3 FRONTENDS=1
  check_model safe SERVER_COUNT=3 MAX_FAULTS=2 MAX_INDEX=2 RESTARTING=3 MAX_PEER_BARRIERS=2
fi

model=in_force.pml
one_host=(HOST_COUNT=1 SAME_HOST CURRENT_GATEWAYS)
check_model safe MAX_MOVES=1
check_model safe MAX_MOVES=0 MAX_FAULTS=1 RESTARTING=12 REMOVABLE=8
check_model safe "${one_host[@]}" MAX_MOVES=3
check_model safe "${one_host[@]}" MAX_MOVES=2 MAX_FAULTS=1 RESTARTING=2 REMOVABLE=2
check_model reachable MAX_MOVES=0 WITNESS_NO_REPORT
check_model reachable "${one_host[@]}" MAX_MOVES=2 MAX_OTHER_ENTRIES=1 WITNESS_SUPERSEDED_PROCESS
for mutation in SKIP_SILENT_GATEWAY FRONTEND_BEHIND FORGET_WITHDRAWN_RULE OMIT_UNACKNOWLEDGED_RULE; do
  check_model violation MAX_MOVES=0 "MUTATION_$mutation"
done
# Session numbers fall at each restart of an agent.
for mutation in NUMBERS_OF_ANY_PROCESS EQUAL_MARKS NO_INHERITANCE PUBLISH_INHERITED_AS_OWN MARK_WITHOUT_READ; do
  check_model violation "${one_host[@]}" MAX_MOVES=4 MAX_OTHER_ENTRIES=1 "MUTATION_$mutation"
done
if [[ ${1:-} == --full ]]; then
  for witness in ONE_STALE_END DEAD_GATEWAY REMOVED_GATEWAY; do
    check_model reachable MAX_MOVES=1 MAX_FAULTS=1 REMOVABLE=8 "WITNESS_$witness"
  done
  for mutation in GATEWAY_FALLS_BACK NO_REMOVAL_BASELINE REMOVED_GATEWAY_IN_POOL; do
    check_model violation MAX_MOVES=0 MAX_FAULTS=1 RESTARTING=12 REMOVABLE=8 "MUTATION_$mutation"
  done
  for mutation in SKIP_SILENT_FRONTEND FORGET_CLOSED_RULES LATEST_PUBLICATION ACCEPT_OLD_HELLO IGNORE_SAME_HOST \
    FRONTEND_FALLS_BACK NO_BASELINE BASELINE_WITHOUT_ANSWER REMOVED_FRONTEND_OFFLOADS NO_SYSTEM_POSITION_CHECK; do
    check_model violation "${one_host[@]}" MAX_MOVES=2 MAX_FAULTS=1 RESTARTING=2 REMOVABLE=2 "MUTATION_$mutation"
  done
  check_model safe "${one_host[@]}" MAX_MOVES=5
  check_model safe "${one_host[@]}" MAX_MOVES=4 MAX_OTHER_ENTRIES=1
  check_model safe "${one_host[@]}" MAX_MOVES=2 MAX_FAULTS=2 RESTARTING=3 REMOVABLE=3
  check_model safe MAX_MOVES=3
  check_model safe MAX_MOVES=1 HOST_COUNT=3
  check_model safe MAX_MOVES=1 MAX_FAULTS=1 RESTARTING=15 REMOVABLE=15
fi

model=port_wait.pml
check_model safe
check_model reachable WITNESS_LAGGING_HOST
for mutation in NO_FORMER_HOSTS NO_PUBLIC_ADDRESSES NO_NEXT_HOPS NO_SUBNETS SECOND_LOOKUP_BY_NAME; do
  check_model violation "MUTATION_$mutation"
done
if [[ ${1:-} == --full ]]; then
  check_model safe MAX_VERSION=4
fi

model=registrars.pml
check_model safe MAX_MOVES=0
check_model safe MAX_MOVES=0 SHARED_FRONTEND
check_model safe MAX_MOVES=1 SAME_HOST CHANGED_PORT
check_model safe MAX_MOVES=2 SAME_HOST
check_model safe MAX_MOVES=0 SAME_HOST RESTART
check_model safe MAX_MOVES=0 SAME_HOST MAX_DROPS=1 RESET
check_model reachable MAX_MOVES=0 WITNESS_STALLED_FRONTEND
check_model reachable MAX_MOVES=1 SAME_HOST CHANGED_PORT WITNESS_MOVED_HOST
for mutation in INSTALL_UNREGISTERED NO_BARRIER ONE_REGISTRAR LAGGING_REGISTRAR IGNORE_SEQUENCE OMIT_UNSENT_RULE \
  CLEARANCE_BEFORE_LIST UNVERIFIED_REGISTRAR; do
  check_model violation MAX_MOVES=0 SAME_HOST RESTART "MUTATION_$mutation"
done
for mutation in DROP_WITHOUT_ANSWER DROP_WITHOUT_READ READ_WITHOUT_RESET RESET_BEFORE_DROP BARRIER_WITH_REGISTRARS; do
  check_model violation MAX_MOVES=0 SAME_HOST MAX_DROPS=1 RESET "MUTATION_$mutation"
done
for mutation in OMIT_HELD_RULE REGISTRATION_OF_ANY_SESSION; do
  check_model violation MAX_MOVES=2 SAME_HOST "MUTATION_$mutation"
done
check_model violation MAX_MOVES=0 SAME_HOST CHANGED_PORT MUTATION_IGNORE_PORT_HISTORY
peer_barrier=(MAX_MOVES=0 SAME_HOST MAX_DROPS=1 PEER_BARRIER SILENT_REGISTRARS)
check_model safe "${peer_barrier[@]}"
check_model safe "${peer_barrier[@]}" SUSPENSION
check_model reachable "${peer_barrier[@]}" WITNESS_PEER_BARRIER
for mutation in BARRIER_BEFORE_DROP REMOVED_GATEWAY_ANSWERS NO_GATEWAY_POSITIONS GATEWAY_STAYS_CONFIRMED; do
  check_model violation "${peer_barrier[@]}" "MUTATION_$mutation"
done
check_model violation "${peer_barrier[@]}" SUSPENSION MUTATION_BARRIER_OUTLASTS_SUSPENSION
if [[ ${1:-} == --full ]]; then
  check_model safe MAX_MOVES=1
  check_model safe MAX_MOVES=1 SHARED_FRONTEND
  check_model safe MAX_MOVES=0 SHARED_FRONTEND MAX_DROPS=1
  check_model safe MAX_MOVES=2 SAME_HOST CHANGED_PORT
  check_model safe MAX_MOVES=2 SAME_HOST DELAYED_HELLO
  check_model safe MAX_MOVES=0 SAME_HOST MAX_DROPS=1 RESTART
  check_model safe MAX_MOVES=0 SAME_HOST MAX_DROPS=1 REMOVAL
  check_model safe MAX_MOVES=0 SAME_HOST MAX_DROPS=1 PEER_BARRIER
  check_model safe MAX_MOVES=0 SAME_HOST MAX_DROPS=1 PEER_BARRIER SUSPENSION
  check_model safe MAX_MOVES=1 SAME_HOST MAX_DROPS=1 PEER_BARRIER SUSPENSION SILENT_REGISTRARS
fi

wait
passed_count=$(find . -name '*.passed' | wc -l)
echo "$passed_count of $search_count searches had the expected result"
((passed_count == search_count))

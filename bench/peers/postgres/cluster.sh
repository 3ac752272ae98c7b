# shellcheck shell=bash disable=SC2154
# Sourced by ../benchmark.sh and scripts/benchmark-host.sh: a PostgreSQL primary with two streaming standbys.

postgres_version=18

# Sets postgres_bin to the programs of at least postgres_version, from PATH or .tools.
find_postgres() {
  local program
  for program in "$(command -v postgres)" "$root/.tools/postgresql/bin/postgres"; do
    if [[ -x $program && $("$program" --version) =~ \)\ ([0-9]+) ]] && ((BASH_REMATCH[1] >= postgres_version)); then
      postgres_bin=$(dirname "$(readlink -f "$program")")
      return
    fi
  done
  return 1
}

install_postgres() {
  if ! command -v micromamba >/dev/null; then
    echo "put PostgreSQL $postgres_version on PATH, or micromamba to install it"
    exit 1
  fi
  micromamba create --quiet --yes --prefix "$root/.tools/postgresql" --channel conda-forge "postgresql=$postgres_version"
}

run_sql() {
  "$postgres_bin/psql" --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 --dbname "$postgres_url" "$@"
}

is_sql_true() { [ "$(run_sql --command "$1")" = t ]; }

# Starts the server in the data directory $1 on port $2.
start_postmaster() {
  "${as_owner[@]}" "$postgres_bin/postgres" -D "$directory/$1" -p "$2" \
    -c cluster_name="$1" -c shared_buffers="${SHARED_BUFFERS:-4GB}" >"$directory/$1.log" 2>&1 &
  server_pids+=($!)
  wait_until grep -qs '^ready' "$directory/$1/postmaster.pid"
}

# Sets as_owner to the prefix of the commands that own $directory.
select_postgres_owner() {
  as_owner=(env --chdir "$directory" HOME="$directory")
  if [ "$(id -u)" = 0 ]; then
    # PostgreSQL refuses to run as root.
    chown -R nobody "$directory"
    as_owner+=(setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups)
  fi
}

# Creates the data directory $1, with the password in $directory/password.
create_primary() {
  "${as_owner[@]}" "$postgres_bin/initdb" --pgdata "$1" --username bench --auth scram-sha-256 --pwfile password \
    --encoding UTF8 --locale C --no-data-checksums --no-sync >/dev/null
  cat "$root/bench/peers/postgres/postgresql.conf" >>"$1/postgresql.conf"
}

# Copies the primary to the data directory $1, with the replication slot $2.
create_standby() {
  "${as_owner[@]}" "$postgres_bin/pg_basebackup" --dbname "$postgres_url" --pgdata "$1" \
    --checkpoint fast --write-recovery-conf --create-slot --slot "$2" --no-sync
}

wait_for_standbys() { wait_until is_sql_true "SELECT count(*) = 2 FROM pg_stat_replication WHERE sync_state = 'quorum'"; }

create_schema() { run_sql --file "$root/bench/peers/postgres/schema.sql"; }

# Starts all three servers on loopback.
start_postgres() {
  local number
  postgres_url="postgres://bench@127.0.0.1:$port/postgres?sslmode=disable"
  driver_flags+=(--url "$postgres_url")
  PGPASSWORD=$(od -An -N16 -tx8 /dev/urandom | tr -d ' ')
  export PGPASSWORD
  echo "$PGPASSWORD" >"$directory/password"
  select_postgres_owner
  create_primary "$directory/primary"
  start_postmaster primary "$port"
  for number in 1 2; do
    create_standby "$directory/standby$number" "standby$number"
    start_postmaster "standby$number" $((port + number))
  done
  wait_for_standbys
  create_schema
}

# Does the maintenance that follows a bulk load, so that none of it is charged to a run. The
# arguments are the URLs of the standbys.
vacuum_postgres() {
  run_sql --command 'VACUUM ANALYZE' --command CHECKPOINT
  local position standby_url
  position=$(run_sql --command 'SELECT pg_current_wal_flush_lsn()')
  wait_until is_sql_true "SELECT min(replay_lsn) >= '$position' FROM pg_stat_replication"
  for standby_url in "$@"; do
    postgres_url=$standby_url run_sql --command CHECKPOINT
  done
}

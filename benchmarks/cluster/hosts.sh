# shellcheck shell=bash
# Reads a hosts file. Each line is "HOST ROLE", or "HOST worker RACK" for a worker. The roles are master, worker,
# storage (one node of a MinIO cluster), driver (Kafka's controller, PostgreSQL and the benchmark) and broker (a Kafka
# broker; without any, the driver is the only one).
# The caller sets hosts_file and host. Settings come from the environment:
#   WORK_DIRECTORY  local scratch space on every host (default /var/tmp/keelson)
#   CREDENTIALS     the output of 'keelson credentials', at the same path on every host
#   AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, BILLING_PASSWORD  the secrets of the MinIO and PostgreSQL servers
# shellcheck disable=SC2154,SC2034

repository=$(realpath "${BASH_SOURCE[0]%/*}/../..")
work_directory=${WORK_DIRECTORY:-/var/tmp/keelson}
credentials=${CREDENTIALS:?is not set}
master_port=7401 rest_port=7400 first_worker_port=7500 first_metrics_port=7700 storage_port=9000 kafka_port=9092 postgres_port=5433

list_hosts() {
  awk -v role="$1" '$2 == role { print $1 }' "$hosts_file"
}

read -r host_number role rack < <(awk -v host="$host" '$1 == host { print NR, $2, $3 }' "$hosts_file")
mapfile -t master_hosts < <(list_hosts master)
mapfile -t storage_hosts < <(list_hosts storage)
mapfile -t broker_hosts < <(list_hosts broker)
driver_host=$(list_hosts driver)

# Prints FORMAT once per master, with each @ replaced by its host, separated by commas.
join_masters() {
  local master items=()
  for master in "${master_hosts[@]}"; do
    items+=("${1//@/$master}")
  done
  (IFS=, && echo "${items[*]}")
}

# The hosts spread their requests over the storage nodes.
export AWS_ENDPOINT_URL=http://${storage_hosts[host_number % ${#storage_hosts[@]}]}:$storage_port
export AWS_EC2_METADATA_DISABLED=true
KEELSON_SERVER=$(join_masters "http://@:$rest_port")
KEELSON_TOKEN=$(<"$credentials/submitter.token")
export KEELSON_SERVER KEELSON_TOKEN

# Prints the response of MASTER to a GET request for PATH. Only the leader answers.
fetch_from() {
  curl --silent --fail --max-time 2 --header "Authorization: Bearer $KEELSON_TOKEN" "http://$1:$rest_port/api/v1/$2"
}

#!/usr/bin/env bash
# Applies deploy/kubernetes.yaml to a temporary Kubernetes API server, with strict field validation and the
# "restricted" Pod Security Standard. Requires root, micromamba, iproute2 and openssl.
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH=$PWD/.tools/kubernetes/bin:$PATH

if [ $# = 0 ]; then
  [ -x .tools/kubernetes/bin/kubectl ] || micromamba create -y -q -p "$PWD/.tools/kubernetes" -c conda-forge kubernetes-server=1.34 kubernetes-client=1.34 etcd
  work_directory=$(mktemp -d)
  trap 'rm -rf "$work_directory"' EXIT
  unshare --net --pid --fork --kill-child scripts/validate-manifest.sh "$work_directory" || { tail -n 5 "$work_directory"/*.log; exit 1; }
  exit
fi

manifest=$PWD/deploy/kubernetes.yaml
cd "$1"
ip link set lo up
openssl genrsa -out accounts.key 2048
echo 'token,admin,admin,system:masters' >tokens.csv
etcd >etcd.log 2>&1 &
kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir . --bind-address 127.0.0.1 --advertise-address 192.0.2.1 --token-auth-file tokens.csv \
  --service-account-issuer test --service-account-key-file accounts.key --service-account-signing-key-file accounts.key >apiserver.log 2>&1 &

run_kubectl() { kubectl --kubeconfig /dev/null --cache-dir cache --server https://127.0.0.1:6443 --certificate-authority apiserver.crt --token token "$@"; }

until run_kubectl get --raw /readyz >ready.log 2>&1; do
  ((SECONDS < 120))
  sleep 1
done
run_kubectl create namespace test
run_kubectl label namespace test pod-security.kubernetes.io/warn=restricted
run_kubectl apply --namespace test --validate=strict --warnings-as-errors --filename "$manifest"

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

const logBytesMetric = "etcd_disk_wal_write_bytes_total"

var _ workload.StatusSource = (*backend)(nil)

// GetStatus lists the process counters and the members' own counters as separate nodes, because
// the report uses only their sums.
func (b *backend) GetStatus(ctx context.Context) (workload.ServerStatus, error) {
	usage, err := b.servers.ReadUsage()
	status := workload.ServerStatus{Nodes: []workload.NodeStatus{usage}}
	if err != nil {
		return status, err
	}
	for index, client := range b.memberClients {
		response, err := client.Get(ctx, objectKeyPrefix, clientv3.WithSerializable())
		if err != nil {
			return status, err
		}
		logBytes, err := readLogBytes(ctx, b.endpoints[index])
		if err != nil {
			return status, err
		}
		revision := uint64(response.Header.Revision)
		status.Version = max(status.Version, revision)
		status.Nodes = append(status.Nodes, workload.NodeStatus{ID: response.Header.MemberId, AppliedVersion: revision, LogBytes: logBytes})
	}
	return status, nil
}

func readLogBytes(ctx context.Context, endpoint string) (uint64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+endpoint+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if text, isMatch := strings.CutPrefix(lines.Text(), logBytesMetric+" "); isMatch {
			value, err := strconv.ParseFloat(text, 64)
			return uint64(value), err
		}
	}
	return 0, errors.Join(fmt.Errorf("%s reported no metric %s", endpoint, logBytesMetric), lines.Err())
}

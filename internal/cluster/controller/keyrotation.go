package controller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// keyReportDelay is the time in which a changed key file appears in a heartbeat.
	keyReportDelay = time.Second
	// maxNamedTokenCount bounds the ids in an error, and maxRetiredKeyCount the map.
	maxNamedTokenCount = 10
	maxRetiredKeyCount = 256
)

var rotateKeyMethod = transport.NewMethod[quirev1.RotateKeyRequest, quirev1.RotateKeyResponse]("controller.RotateKey", transport.LaneRead)

var retireKeysMethod = transport.NewMethod[controllerpb.RetireKeysRequest, quirev1.RotateKeyResponse]("controller.RetireKeys", transport.LaneRead)

// retireKeys repeats retirements that a forced recovery has dropped.
func (c *Client) retireKeys(ctx context.Context, fingerprints []uint64) error {
	_, err := callLeader(ctx, c, true, retireKeysMethod.Call, &controllerpb.RetireKeysRequest{Fingerprints: fingerprints})
	return err
}

func (c *Controller) retireKeys(ctx context.Context, request *controllerpb.RetireKeysRequest) (*quirev1.RotateKeyResponse, error) {
	_, err := c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) {
		added := slices.DeleteFunc(slices.Clone(request.Fingerprints), func(fingerprint uint64) bool { return slices.Contains(input.Map.RetiredKeys, fingerprint) })
		if len(added) == 0 {
			return input.Map, nil
		}
		next := input.Map.CloneVT()
		next.Epoch++
		next.KeyPolicyEpoch, next.RetiredKeys = next.Epoch, append(next.RetiredKeys, added...)
		if slices.Contains(added, next.PreviousKey) {
			next.PreviousKey = 0
		}
		return next, nil
	})
	return &quirev1.RotateKeyResponse{}, err
}

// RotateKey activates the next cluster key, or retires the previous one.
func (c *Client) RotateKey(ctx context.Context, request *quirev1.RotateKeyRequest) (*quirev1.RotateKeyResponse, error) {
	return callLeader(ctx, c, true, rotateKeyMethod.Call, request)
}

// rotateKey takes one step. The caller repeats it while the response has pending nodes.
func (c *Controller) rotateKey(ctx context.Context, request *quirev1.RotateKeyRequest) (*quirev1.RotateKeyResponse, error) {
	if _, err := c.readTokens(ctx); err != nil {
		return nil, err
	}
	response := &quirev1.RotateKeyResponse{}
	takeStep := func(input placement.Input) (*topologypb.ClusterMap, error) {
		tokens := c.config.Machine.GetTokens()
		next, err := planKeyRotation(input, tokens, request.Retire)
		if err == nil {
			response.PreviousKeyTokens = listPreviousKeyTokens(next, tokens)
			response.PendingNodes = listNodes(input, func(health placement.NodeHealth) bool { return health.Report.GetKeyPolicyEpoch() < next.KeyPolicyEpoch })
		}
		return next, err
	}
	_, err := c.changeMap(ctx, takeStep)
	// Both results may rest on key files that have just changed.
	mayBeOutdated := errcode.Has(err, errcode.InvalidArgument) || err == nil && len(response.PendingNodes) == 0
	if mayBeOutdated && lifetime.Sleep(ctx, keyReportDelay) {
		_, err = c.changeMap(ctx, takeStep)
	}
	return response, err
}

func listNodes(input placement.Input, isListed func(placement.NodeHealth) bool) (ids []topology.NodeID) {
	for _, node := range input.Map.Nodes {
		if isListed(input.Health[node.Id]) {
			ids = append(ids, node.Id)
		}
	}
	return ids
}

// listPreviousKeyTokens includes the tokens without a fingerprint, which get that of the previous key with clusterMap.
func listPreviousKeyTokens(clusterMap *topologypb.ClusterMap, tokens *tokentable.Table) (accessKeyIDs []string) {
	if clusterMap.PreviousKey == 0 {
		return nil
	}
	for _, fingerprint := range []uint64{0, clusterMap.PreviousKey} {
		for token := range tokens.ListValidOfKey(fingerprint) {
			accessKeyIDs = append(accessKeyIDs, token.AccessKeyId)
		}
	}
	return accessKeyIDs
}

// isRotating is false once the nodes have been restarted with a key outside the rotation.
func isRotating(input placement.Input) bool {
	leaderKey := input.Health[input.LeaderID].Report.GetActiveKey()
	return input.Map.PreviousKey != 0 && (leaderKey == input.Map.PreviousKey || leaderKey == input.Map.ActiveKey)
}

func listRotationNotices(input placement.Input) []string {
	if !isRotating(input) {
		return nil
	}
	return []string{"the previous cluster key is still accepted; once the clients have new credentials, run `quire cluster rotate-key --retire`"}
}

func planKeyRotation(input placement.Input, tokens *tokentable.Table, shouldRetire bool) (*topologypb.ClusterMap, error) {
	if ids := listNodes(input, func(health placement.NodeHealth) bool { return !health.IsUp }); len(ids) > 0 {
		return nil, errcode.New(errcode.InvalidArgument, "nodes %v are down, and could not connect after the rotation; start or remove them", ids)
	}
	if input.Health[input.LeaderID].Report.GetActiveKey() == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "the nodes run without --cluster-key, so there is no key to rotate")
	}
	if shouldRetire && !isRotating(input) {
		return input.Map, checkNoKeyIsPending(input)
	}
	if isRotating(input) {
		if err := checkNoThirdKey(input, input.Map); err != nil {
			return input.Map, err
		} else if !shouldRetire {
			return input.Map, checkActiveKeyIsStored(input)
		}
	}
	next := input.Map.CloneVT()
	next.Epoch++
	if next.KeyPolicyEpoch = next.Epoch; shouldRetire {
		return next, retirePreviousKey(input, tokens, next)
	}
	return next, activateNextKey(input, next)
}

// checkNoKeyIsPending tells a repeated retirement from one before its rotation, after which the operator would delete the active key.
func checkNoKeyIsPending(input placement.Input) error {
	ids := listNodes(input, func(health placement.NodeHealth) bool {
		stored := health.Report.GetStoredKeys()
		return len(stored) > 0 && stored[len(stored)-1] != health.Report.ActiveKey && !slices.Contains(input.Map.RetiredKeys, stored[len(stored)-1])
	})
	if len(ids) > 0 || len(input.Map.RetiredKeys) == 0 {
		return errcode.New(errcode.InvalidArgument, "no rotation has begun, so the current key is still active; run `quire cluster rotate-key` first")
	}
	return nil
}

// activateNextKey requires both keys in every file, so that any node can restart before or after it stores next.
func activateNextKey(input placement.Input, next *topologypb.ClusterMap) error {
	leader := input.Health[input.LeaderID].Report
	next.PreviousKey, next.ActiveKey = leader.ActiveKey, 0
	for _, node := range input.Map.Nodes {
		if stored := input.Health[node.Id].Report.StoredKeys; len(stored) > 1 {
			next.ActiveKey = cmp.Or(next.ActiveKey, stored[len(stored)-1])
		}
	}
	if ids := listNodesWithoutKeys(input, next.PreviousKey, next.ActiveKey); len(ids) > 0 || next.PreviousKey == next.ActiveKey {
		return errcode.New(errcode.InvalidArgument, "the --cluster-key files of nodes %v do not hold the current key followed by the next one; "+
			"run `quire cluster keygen next.key`, and append that file to the key file of every node", ids)
	}
	return checkNoThirdKey(input, next)
}

// checkNoThirdKey refuses a step while a key file has a key that the rotation of clusterMap does not activate. The operator would take it for the active one.
func checkNoThirdKey(input placement.Input, clusterMap *topologypb.ClusterMap) error {
	ids := listNodes(input, func(health placement.NodeHealth) bool {
		return slices.ContainsFunc(health.Report.GetStoredKeys(), func(key uint64) bool { return key != clusterMap.PreviousKey && key != clusterMap.ActiveKey })
	})
	if len(ids) > 0 {
		return errcode.New(errcode.InvalidArgument, "the --cluster-key files of nodes %v have a third key, which is not active; a rotation has two. "+
			"Keep only those two in the files, finish with `quire cluster rotate-key --retire`, and rotate again. If one of them is lost or has leaked, restart all nodes together with a new key", ids)
	}
	return nil
}

func retirePreviousKey(input placement.Input, tokens *tokentable.Table, next *topologypb.ClusterMap) error {
	if ids := listPreviousKeyTokens(next, tokens); len(ids) > 0 {
		return errcode.New(errcode.InvalidArgument, "%d tokens, such as %v, have secrets of the previous key; "+
			"for each, run `quire token create --replaces ID` and then `quire token revoke ID`", len(ids), ids[:min(len(ids), maxNamedTokenCount)])
	}
	if err := checkActiveKeyIsStored(input); err != nil {
		return err
	}
	if ids := listNodes(input, func(health placement.NodeHealth) bool { return health.Report.ActiveKey != next.ActiveKey }); len(ids) > 0 {
		return errcode.New(errcode.Unavailable, "nodes %v have not activated the key yet", ids)
	}
	next.RetiredKeys = append(next.RetiredKeys[max(0, len(next.RetiredKeys)+1-maxRetiredKeyCount):], next.PreviousKey)
	next.PreviousKey = 0
	return nil
}

func checkActiveKeyIsStored(input placement.Input) error {
	if ids := listNodesWithoutKeys(input, input.Map.ActiveKey); len(ids) > 0 {
		return errcode.New(errcode.InvalidArgument, "the --cluster-key files of nodes %v lack the active key; add it", ids)
	}
	return nil
}

func listNodesWithoutKeys(input placement.Input, fingerprints ...uint64) []topology.NodeID {
	return listNodes(input, func(health placement.NodeHealth) bool {
		return slices.ContainsFunc(fingerprints, func(fingerprint uint64) bool { return !slices.Contains(health.Report.StoredKeys, fingerprint) })
	})
}

//go:build linux

package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
)

func (c *cluster) readKeyFile(name string) []byte {
	content, err := os.ReadFile(filepath.Join(c.options.outputDirectory, name))
	requireSuccess(err)
	return content
}

// createNextKey gives the clients both CA certificates from the start, since a Client cannot reload them.
func (c *cluster) createNextKey() {
	requireSuccess(exec.Command(filepath.Join(c.options.binaryDirectory, "quire"), "cluster", "keygen", filepath.Join(c.options.outputDirectory, "next.key")).Run())
	c.config.CACertificate = append(c.config.CACertificate, c.readKeyFile("next.crt")...)
}

func (c *cluster) replaceKeyFile(content []byte) {
	path := filepath.Join(c.options.outputDirectory, "cluster.key")
	requireSuccess(errors.Join(os.WriteFile(path+".new", content, 0o600), os.Rename(path+".new", path)))
}

// runWithCrash repeats call until it succeeds, and kills the leader or all nodes during its first attempt.
func (f *injector) runWithCrash(label string, call func() error) {
	result := make(chan error)
	killed := f.selectNodes(pickElement(f.random, []int{1, len(f.getMembers())}), "leader")
	go func() { result <- retryUntilSuccess(recoveryTimeout, call) }()
	time.Sleep(f.drawDuration(0, 60))
	f.restartNodes(syscall.SIGKILL, killed, 0)
	if err := <-result; err != nil {
		f.recorder.addViolation("key_rotation", "%s failed for %v: %v", label, recoveryTimeout, err)
	}
	f.recorder.addEvent(label, nil)
}

// rotateKey activates the next key, once in a run. The clients keep the previous one.
func (f *injector) rotateKey() {
	if !f.options.hasTLS {
		requireSuccess(errors.New("the fault rotate_key needs -tls"))
	}
	if !f.isKeyRotated {
		f.isKeyRotated = true
		f.replaceKeyFile(append(f.readKeyFile("cluster.key"), f.readKeyFile("next.key")...))
		f.runWithCrash("rotate_key", func() (err error) {
			f.previousKeyTokens, err = f.admin.RotateKey(context.Background())
			return err
		})
	}
}

// retireKey retires the previous key after the load, reconnects the clients, and requires that each node refuses that key.
func (f *injector) retireKey() {
	ctx, previousToken := context.Background(), f.config.Token
	f.config.Token = strings.TrimSpace(string(f.readKeyFile("next.token")))
	f.admin = f.connectClient(f.config)
	for _, id := range f.previousKeyTokens {
		if err := f.admin.RevokeToken(ctx, id); !errors.Is(err, quire.ErrNotFound) {
			f.recorder.addEvent("revoke_previous_token", err)
		}
	}
	f.runWithCrash("retire_key", func() error { return f.admin.RetirePreviousKey(ctx) })
	f.recorder.addEvent("health_after_retire", f.waitUntilHealthy(recoveryTimeout))
	prober := f.workload.createWorker()
	for _, member := range f.getMembers() {
		f.workload.nodeClients[member.index].Store(f.connectClient(f.buildRestrictedConfig(member)))
		record := &Record{Kind: kindEvent, Label: "retired_key", Start: f.recorder.getTime()}
		_, _, err := prober.sendHTTPRequest(ctx, member.address, previousToken, "GET", "/v1/objects/wb.manifest", map[string][]string{}, nil)
		record.setError(err)
		f.recorder.addRecord(record)
	}
	f.replaceKeyFile(f.readKeyFile("next.key"))
}

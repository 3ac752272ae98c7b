package workload

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	exchangePrefix       = "quire-bench/exchange/"
	exchangePollInterval = 200 * time.Millisecond
)

// exchangeMessages sends buildMessage(index) to every part of the run, through the store, and returns the message that
// each part has sent to this one. So it is also a barrier. The start time distinguishes the keys from those of other runs.
func exchangeMessages[Message any](ctx context.Context, r *runner, topic string, buildMessage func(partIndex int) Message) ([]Message, error) {
	getKey := func(senderIndex, receiverIndex int) string {
		return fmt.Sprintf("%s%d/%s-%d-to-%d", exchangePrefix, r.options.StartAt.UnixNano(), topic, senderIndex+1, receiverIndex+1)
	}
	part, messages := r.options.Part, make([]Message, r.options.Part.Count)
	group, groupCtx := errgroup.WithContext(ctx)
	for index := range part.Count {
		group.Go(func() error {
			var encoded bytes.Buffer
			if err := gob.NewEncoder(&encoded).Encode(buildMessage(index)); err != nil {
				return err
			}
			if err := writeWithRetries(groupCtx, r.backend, []Write{{Key: getKey(part.Index, index), Body: encoded.Bytes()}}); err != nil {
				return err
			}
			body, err := takeObject(groupCtx, r.backend, getKey(index, part.Index))
			if err == nil {
				err = gob.NewDecoder(bytes.NewReader(body)).Decode(&messages[index])
			}
			if err != nil {
				return fmt.Errorf("receive the %s of part %d: %w", topic, index+1, err)
			}
			return nil
		})
	}
	return messages, group.Wait()
}

// takeObject waits until key exists, and deletes it.
func takeObject(ctx context.Context, backend Backend, key string) ([]byte, error) {
	for {
		body, err := backend.Get(ctx, key)
		if err == nil {
			return body, writeWithRetries(ctx, backend, []Write{{Key: key, IsDelete: true}})
		}
		if !lifetime.Sleep(ctx, exchangePollInterval) {
			return nil, errors.Join(ctx.Err(), err)
		}
	}
}

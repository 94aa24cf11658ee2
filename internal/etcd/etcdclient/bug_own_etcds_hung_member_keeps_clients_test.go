package etcdclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A plain etcd whose disk hangs answers probes from memory, and sends no lagHeader.
func TestClientsLeaveAMemberOfTheUsersEtcdThatAppliesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, members := laggingGroup(t, 3)
		members[0].stuck.Store(true)
		began := time.Now()
		for written := false; !written && time.Since(began) < time.Minute; {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := client.Put(ctx, &pb.PutRequest{})
			cancel()
			written = err == nil
		}
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("no write succeeded for %v, although two of three members are sound", took)
		}
	})
}

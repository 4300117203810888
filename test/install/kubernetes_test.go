//go:build linux && install && manual

package install

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// terminal is a user's shell, which keeps its variables from one script to the next.
type terminal struct {
	t   *testing.T
	dir string
	env []string
}

func (s *terminal) run(script string) string {
	s.t.Helper()
	out := run(s.t, s.dir, s.env, "bash", "-aec", script+"\nenv -0 >.env")
	s.t.Log(out)
	env, err := os.ReadFile(filepath.Join(s.dir, ".env"))
	require.NoError(s.t, err)
	s.env = strings.Split(strings.TrimSuffix(string(env), "\x00"), "\x00")
	return out
}

func (s *terminal) follow(heading string) {
	s.t.Helper()
	s.run(commands(s.t, "start/kubernetes.md", heading))
}

// forward passes a port of one address on to the same port of another, until the test ends.
func forward(t *testing.T, port, from, to string) {
	serve(t, "", "socat", fmt.Sprintf("TCP-LISTEN:%s,bind=%s,fork,reuseaddr", port, from), "TCP:"+to+":"+port)
}

// portForward stands in for the page's "kubectl port-forward", which needs a real kubelet.
func portForward(t *testing.T) {
	address, err := kubectl("", "get", "pod", "wick-0", "--output=jsonpath={.status.podIP}")
	require.NoError(t, err)
	forward(t, "8401", "127.0.0.1", address)
	forward(t, "8400", "127.0.0.1", address)
	rig.Await(t, "the tunnel is open", func() bool { return rig.Get(t.Context(), "http://127.0.0.1:8400/livez").Err == nil })
}

// newUser has what the page begins with: the release's files, wick, a registry, a bucket and Kubernetes.
func newUser(t *testing.T) *terminal {
	home := t.TempDir()
	run(t, home, nil, "sh", "-ec", `chmod 755 . ..; cp "$0"/* .; tar -xzf wick_*_linux_amd64.tar.gz; mkdir -p pods .config/containers`, dist(t))
	programs := filepath.Join(home, release+"_linux_amd64")

	const registry = "{version: 0.1, storage: {inmemory: {}}, http: {addr: '127.0.0.1:5000'}}"
	require.NoError(t, os.WriteFile(filepath.Join(home, "registry.yml"), []byte(registry), 0o644))
	serve(t, home, "docker-registry", "serve", "registry.yml")
	trust := filepath.Join(home, ".config/containers/registries.conf")
	require.NoError(t, os.WriteFile(trust, []byte("[[registry]]\nlocation = '127.0.0.1:5000'\ninsecure = true\n"), 0o644))

	bucket, films := bucketOfFilms(t)
	keys := strings.ReplaceAll(strings.Join(bucket.Env(), "\n"), "127.0.0.1", bridgeAddress)
	require.NoError(t, os.WriteFile(filepath.Join(home, "bucket.env"), []byte(keys), 0o600))

	startControlPlane(t, 4, 6)
	startKubelet(t, filepath.Join(home, "pods"), filepath.Join(programs, "wick"))
	forward(t, strings.TrimPrefix(bucket.URL, "http://127.0.0.1:"), bridgeAddress, "127.0.0.1")
	return &terminal{t: t, dir: home, env: []string{
		"PATH=" + programs + ":" + os.Getenv("PATH"), "HOME=" + home, "IMAGE=127.0.0.1:5000/wick", "FILMS=" + films,
	}}
}

func evict(pod string) error {
	eviction := fmt.Sprintf(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": %q}}`, pod)
	_, err := kubectl(eviction, "create", "--raw", "/api/v1/namespaces/default/pods/"+pod+"/eviction", "-f", "-")
	return err
}

func TestTheKubernetesPageLeadsToAPlayingTitle(t *testing.T) {
	dist(t)
	if !rig.InOwnNetwork(t) {
		return
	}
	user := newUser(t)
	user.follow("Push the image")
	user.follow("Start the members")
	user.run(`skopeo inspect --raw "docker://$(kubectl get pod wick-0 --output 'jsonpath={.spec.containers[0].image}')"`)
	machines := strings.Fields(user.run("kubectl get pods wick-0 wick-1 wick-2 --output 'jsonpath={..nodeName}'"))
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(machines))), 3, "each member has a machine of its own")

	portForward(t)
	user.follow("Import a title")
	user.follow("Play")

	user.follow("Add workers")
	require.Regexp(t, `Workers +1, with 16 slots`, user.run("wick status"))
	require.Empty(t, user.run("kubectl get jobs --output name"), "an upgrade must not found again")
	user.follow("Add a member")
	require.Contains(t, user.run("wick status"), "4 of 4 up")
	user.follow("Remove a member")
	require.Contains(t, user.run("wick status"), "3 of 3 up")

	t.Log("A member loses its volume, and no other may be evicted meanwhile.")
	user.run("kubectl delete pvc data-wick-1 --wait=false")
	rig.Await(t, "the budget allows one eviction", func() bool { return evict("wick-1") == nil })
	require.ErrorContains(t, evict("wick-2"), "disruption budget")
	user.run("kubectl wait pdb/wick --timeout 2m --for 'jsonpath={.status.currentHealthy}=3'")
	user.follow("Play")

	t.Log("Every member restarts at a new address, and the worker finds them again.")
	user.run("kubectl rollout restart statefulset/wick; kubectl rollout status --timeout 5m statefulset/wick")
	user.run("kubectl wait pods --all --timeout 1m --for condition=ready")
}

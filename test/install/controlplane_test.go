//go:build linux && install && manual

package install

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

// startControlPlane runs Kubernetes' API server, controllers and scheduler on loopback, and points KUBECONFIG at them.
// The cluster has so many machines and volumes, which are only records.
func startControlPlane(t *testing.T, machines, volumes int) {
	dir, token := t.TempDir(), rand.Text()
	t.Setenv("KUBECONFIG", filepath.Join(dir, "kubeconfig"))
	t.Setenv("KUBECACHEDIR", filepath.Join(dir, "cache"))
	run(t, dir, nil, "sh", "-ec", `
		openssl genrsa -out accounts.key 2048
		echo "$0,admin,admin,system:masters" >tokens.csv
		kubectl config set-cluster test --server https://127.0.0.1:6443 --certificate-authority "$PWD/apiserver.crt"
		kubectl config set-credentials admin --token "$0"
		kubectl config set-context test --cluster test --user admin
		kubectl config use-context test`, token)

	serve(t, dir, "etcd", "--unsafe-no-fsync")
	serve(t, dir, "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--cert-dir=.", "--token-auth-file=tokens.csv",
		"--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none",
		"--service-account-issuer=test", "--service-account-key-file=accounts.key", "--service-account-signing-key-file=accounts.key",
		"--disable-admission-plugins=TaintNodesByCondition")
	rig.Await(t, "the API server answers", func() bool {
		_, err := kubectl("", "label", "--overwrite", "namespace", "default", "pod-security.kubernetes.io/enforce=restricted")
		return err == nil
	})
	client := []string{"--kubeconfig=kubeconfig", "--leader-elect=false", "--secure-port=0"}
	serve(t, dir, "kube-controller-manager", append(client, "--controllers=*,-node-lifecycle-controller")...)
	serve(t, dir, "kube-scheduler", client...)

	var records strings.Builder
	for i := range machines {
		fmt.Fprintf(&records, machineRecord, i)
	}
	for i := range volumes {
		fmt.Fprintf(&records, volumeRecord, i)
	}
	_, err := kubectl(records.String(), "create", "-f", "-")
	require.NoError(t, err)
}

const machineRecord = `---
apiVersion: v1
kind: Node
metadata: {name: machine-%[1]d, labels: {kubernetes.io/hostname: machine-%[1]d}}
status: {capacity: {cpu: 32, memory: 64Gi, pods: 100}}
`

const volumeRecord = `---
apiVersion: v1
kind: PersistentVolume
metadata: {name: volume-%d}
spec: {capacity: {storage: 1Ti}, accessModes: [ReadWriteOnce], hostPath: {path: /unused}}
`

// serve runs a program until the test ends.
func serve(t *testing.T, dir, program string, args ...string) {
	var log strings.Builder
	cmd := rig.Command(need.Program(t, program), args...)
	cmd.Dir, cmd.Stderr = dir, &log
	require.NoError(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill() // it may have failed
		_ = cmd.Wait()
		if cmd.ProcessState.Exited() {
			t.Errorf("%s ended early:\n%s", program, &log)
		}
	})
}

func kubectl(input string, args ...string) (string, error) {
	var complaint strings.Builder
	cmd := rig.Command("kubectl", args...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("kubectl %s: %w: %s", args[0], err, &complaint)
	}
	return string(out), nil
}

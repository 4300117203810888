//go:build linux && install && manual

package install

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/harness"
	"github.com/wick-cluster/wick/test/rig"
)

const (
	// Pods share a bridge in the test's own network namespace. The test has its first address.
	podNetwork    = "192.0.2."
	bridgeAddress = podNetwork + "1"
	syncPeriod    = 500 * time.Millisecond
)

// kubelet stands in for the kubelets and the DNS of a cluster. It runs each pod's command as a plain process, with
// the pod's user, variables, secrets and readiness probe, and an address of its own. There is no container: a
// volume is a folder, whose path replaces the mount's in the arguments.
type kubelet struct {
	t    *testing.T
	wick string
	dir  string
}

// pod is what the kubelet reads of one.
type pod struct {
	Metadata struct{ Name, UID, DeletionTimestamp string }
	Spec     struct {
		NodeName, RestartPolicy string
		SecurityContext         struct{ RunAsUser int }
		Containers              [1]container
		Volumes                 []struct {
			Name                  string
			Secret                struct{ SecretName string }
			PersistentVolumeClaim struct{ ClaimName string }
		}
	}
	address string
}

type container struct {
	Args    []string
	EnvFrom []struct{ SecretRef struct{ Name string } }
	Env     []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef     struct{ FieldPath string }
			SecretKeyRef struct{ Name, Key string }
		}
	}
	Ports []struct {
		Name          string
		ContainerPort int
	}
	VolumeMounts                 []struct{ Name, MountPath, SubPathExpr string }
	StartupProbe, ReadinessProbe *probe
	Lifecycle                    struct {
		PreStop struct{ Sleep struct{ Seconds int } }
	}
}

type probe struct{ HTTPGet struct{ Path, Port string } }

func get(into any, what ...string) error {
	text, err := kubectl("", append([]string{"get", "--output=json"}, what...)...)
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(text), into)
}

// startKubelet runs pods until the test ends. Every user must be able to reach dir and wick.
func startKubelet(t *testing.T, dir, wick string) {
	run(t, dir, nil, "sh", "-ec", `touch hosts; ip link add pods up type bridge; ip address add "$0/24" dev pods`, bridgeAddress)
	k := &kubelet{t: t, wick: wick, dir: dir}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		stops := map[string]context.CancelFunc{}
		for sleep.For(t.Context(), syncPeriod) {
			var pods struct{ Items []pod }
			assert.NoError(t, get(&pods, "pods", "--field-selector=spec.nodeName!="))
			for _, p := range pods.Items {
				if stops[p.Metadata.UID] == nil {
					ctx, stop := context.WithCancel(t.Context())
					stops[p.Metadata.UID] = stop
					p.address = fmt.Sprint(podNetwork, 1+len(stops))
					running.Go(func() { k.keep(ctx, &p) })
				}
				if p.Metadata.DeletionTimestamp != "" {
					stops[p.Metadata.UID]()
				}
			}
			assert.NoError(t, k.publishNames())
		}
	})
}

// publishNames writes the endpoints of Services into the pods' /etc/hosts.
func (k *kubelet) publishNames() error {
	const lines = `{{range .items}}{{$service := index .metadata.labels "kubernetes.io/service-name"}}
		{{- range .endpoints}}{{if .conditions.ready}}
			{{- index .addresses 0}} {{$service}} {{with .hostname}}{{.}}.{{$service}}{{end}}{{"\n"}}
		{{- end}}{{end}}{{end}}`
	hosts, err := kubectl("", "get", "endpointslices", "--output=go-template="+lines)
	if err != nil {
		return err
	}
	// The file is mounted, so it can't be replaced. It keeps one length, so that no reader finds it empty.
	file, err := os.OpenFile(filepath.Join(k.dir, "hosts"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%-4000s", hosts)
	return errors.Join(err, file.Close())
}

// keep runs a pod's process as often as its policy says, until the pod is deleted and ctx ends.
func (k *kubelet) keep(ctx context.Context, p *pod) {
	for ctx.Err() == nil {
		err := k.runOnce(ctx, p)
		k.t.Logf("%s ended: %v", p.Metadata.Name, err)
		if err == nil && p.Spec.RestartPolicy == "OnFailure" {
			k.report(p, "Succeeded", false)
			<-ctx.Done()
		}
		sleep.For(ctx, time.Second)
	}
	_, err := kubectl("", "delete", "pod", p.Metadata.Name, "--force", "--wait=false", "--ignore-not-found")
	assert.NoError(k.t, err)
}

func (k *kubelet) runOnce(ctx context.Context, p *pod) error {
	cmd, err := k.command(p)
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	c, wasReady := &p.Spec.Containers[0], false
	k.report(p, "Running", false)
	for {
		select {
		case err := <-ended:
			return err
		case <-ctx.Done():
			sleep.For(k.t.Context(), time.Duration(c.Lifecycle.PreStop.Sleep.Seconds)*time.Second)
			_ = cmd.Process.Signal(syscall.SIGTERM) // it may have just ended
			return <-ended
		case <-time.After(syncPeriod):
			isReady := p.passes(ctx, c.StartupProbe) && p.passes(ctx, c.ReadinessProbe)
			if isReady != wasReady {
				k.report(p, "Running", isReady)
			}
			wasReady = isReady
		}
	}
}

func (p *pod) passes(ctx context.Context, probe *probe) bool {
	if probe == nil {
		return true
	}
	for _, port := range p.Spec.Containers[0].Ports {
		if port.Name == probe.HTTPGet.Port {
			return rig.Get(ctx, fmt.Sprintf("http://%s:%d%s", p.address, port.ContainerPort, probe.HTTPGet.Path)).Status == http.StatusOK
		}
	}
	return false
}

func (k *kubelet) report(p *pod, phase string, isReady bool) {
	status := fmt.Sprintf(`{"status": {"phase": %q, "podIP": %q, "conditions": [{"type": "Ready", "status": %q, "lastTransitionTime": %q}]}}`,
		phase, p.address, map[bool]string{true: "True", false: "False"}[isReady], time.Now().Format(time.RFC3339))
	_, err := kubectl("", "patch", "pod", p.Metadata.Name, "--subresource=status", "--patch", status)
	assert.NoError(k.t, err)
}

// enter joins a new network namespace to the test's bridge, and then runs a command as the pod's user.
const enter = `address=$1 hosts=$2 user=$3
	shift 3
	ip link add eth0 type veth peer name "pod$$" netns $PPID
	nsenter --target $PPID --net ip link set "pod$$" up master pods
	ip link set eth0 address "$(printf 02:00:00:00:00:%02x "${address##*.}")" up
	ip address add "$address/24" dev eth0
	ip link set lo up
	mount --bind "$hosts" /etc/hosts
	exec setpriv --reuid "$user" --regid "$user" --clear-groups --no-new-privs --pdeathsig KILL "$@"`

func (k *kubelet) command(p *pod) (*harness.Cmd, error) {
	variables, err := p.variables()
	if err != nil {
		return nil, err
	}
	folders, err := k.volumes(p)
	if err != nil {
		return nil, err
	}
	env := []string{"PATH=/usr/bin:/usr/sbin"}
	var replacements []string
	for name, value := range variables {
		env = append(env, name+"="+value)
		replacements = append(replacements, "$("+name+")", value)
	}
	for _, mount := range p.Spec.Containers[0].VolumeMounts {
		part := strings.NewReplacer(replacements...).Replace(mount.SubPathExpr)
		replacements = append(replacements, mount.MountPath, filepath.Join(folders[mount.Name], part))
	}
	args := []string{p.address, filepath.Join(k.dir, "hosts"), fmt.Sprint(p.Spec.SecurityContext.RunAsUser), k.wick}
	for _, arg := range p.Spec.Containers[0].Args {
		args = append(args, strings.NewReplacer(replacements...).Replace(arg))
	}
	cmd := rig.Command("unshare", slices.Concat([]string{"--net", "--mount", "sh", "-ec", enter, "pod"}, args)...)
	cmd.Dir, cmd.Env, cmd.Stderr = "/", env, k.t.Output()
	return cmd, nil
}

type secret struct{ Data map[string][]byte }

func (p *pod) variables() (map[string]string, error) {
	variables := map[string]string{}
	for _, from := range p.Spec.Containers[0].EnvFrom {
		var s secret
		if err := get(&s, "secret", from.SecretRef.Name); err != nil {
			return nil, err
		}
		for name, value := range s.Data {
			variables[name] = string(value)
		}
	}
	for _, v := range p.Spec.Containers[0].Env {
		switch from := v.ValueFrom; {
		case from.FieldRef.FieldPath == "metadata.name":
			variables[v.Name] = p.Metadata.Name
		case from.FieldRef.FieldPath == "spec.nodeName":
			variables[v.Name] = "machine"
		case from.SecretKeyRef.Name != "":
			var s secret
			if err := get(&s, "secret", from.SecretKeyRef.Name); err != nil {
				return nil, err
			}
			variables[v.Name] = string(s.Data[from.SecretKeyRef.Key])
		default:
			variables[v.Name] = v.Value
		}
	}
	return variables, nil
}

// volumes prepares a pod's volumes, and gives their folders by name.
func (k *kubelet) volumes(p *pod) (folders map[string]string, err error) {
	folders = map[string]string{}
	for _, volume := range p.Spec.Volumes {
		var source struct {
			secret
			Metadata struct{ UID string }
		}
		name := "secret/" + volume.Secret.SecretName
		if claim := volume.PersistentVolumeClaim.ClaimName; claim != "" {
			name = "pvc/" + claim
		}
		if err := get(&source, name); err != nil {
			return nil, err
		}
		folder := filepath.Join(k.dir, p.Metadata.Name+"-"+source.Metadata.UID)
		// As with fsGroup, root owns the folder, and the pod's group may write in it.
		err = errors.Join(err, os.MkdirAll(folder, 0o700), os.Chown(folder, 0, p.Spec.SecurityContext.RunAsUser), os.Chmod(folder, 0o770))
		for name, data := range source.Data {
			err = errors.Join(err, os.WriteFile(filepath.Join(folder, name), data, 0o644), os.Chmod(folder, 0o750))
		}
		if err != nil {
			return nil, err
		}
		folders[volume.Name] = folder
	}
	return folders, nil
}

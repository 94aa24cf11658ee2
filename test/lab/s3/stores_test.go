package s3_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// freePorts gives some that differ.
func (x tools) freePorts(n int) (ports []int) {
	for range n {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		x.Must(err)
		defer l.Close()
		ports = append(ports, l.Addr().(*net.TCPAddr).Port)
	}
	return ports
}

// startStore runs a program that test/install-clients has installed, and gives its URL once it serves S3 on a port.
func (x tools) startStore(program string, port int, env []string, args ...string) string {
	cache, _ := os.UserCacheDir()
	program = filepath.Join(cache, "regrow", program)
	if _, err := os.Stat(program); err != nil {
		x.t.Skipf("%v; test/install-clients needs micromamba", err)
	}
	server := exec.CommandContext(x.t.Context(), program, args...)
	server.Dir, server.Env = x.home, append(env, "HOME="+x.home, "TMPDIR="+x.home, "AWS_EC2_METADATA_DISABLED=true")
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	x.Must(server.Start())
	x.t.Cleanup(func() { server.Wait() })
	address := fmt.Sprintf("http://127.0.0.1:%d", port)
	x.Eventually("the store serves", func() error {
		_, err := x.try(nil, "aws", "--endpoint-url", address, "s3", "ls")
		return err
	})
	return address
}

// startMinIO gives the URL of one that takes the lab's key.
func (x tools) startMinIO(flags ...string) string {
	port := x.freePorts(1)[0]
	env := []string{"MINIO_ROOT_USER=" + x.key.AccessKey, "MINIO_ROOT_PASSWORD=" + x.key.SecretKey, "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
	return x.startStore("minio/bin/minio", port, env, append(flags, "server", "--quiet", "--address", fmt.Sprint("127.0.0.1:", port), filepath.Join(x.home, "minio"))...)
}

// startSeaweedFS does likewise.
func (x tools) startSeaweedFS() string {
	folder, ports := filepath.Join(x.home, "weed"), x.freePorts(8)
	x.Must(os.Mkdir(folder, 0o700))
	args := []string{
		"server", "-s3", "-dir=" + folder, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0",
		"-volume.max=50", "-master.volumeSizeLimitMB=100", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	for i, role := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", role, ports[2*i]), fmt.Sprintf("-%s.port.grpc=%d", role, ports[2*i+1]))
	}
	address := x.startStore("seaweedfs/bin/weed", ports[0], []string{"AWS_ACCESS_KEY_ID=" + x.key.AccessKey, "AWS_SECRET_ACCESS_KEY=" + x.key.SecretKey}, args...)
	x.run(nil, "aws", "--endpoint-url", address, "s3", "mb", "s3://probe")
	x.Must(os.WriteFile(filepath.Join(x.home, "probe"), []byte("probe"), 0o600))
	x.Eventually("its volume server has joined", func() error {
		_, err := x.try(nil, "aws", "--endpoint-url", address, "s3", "cp", "probe", "s3://probe")
		return err
	})
	return address
}

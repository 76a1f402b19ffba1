// Command release packs the programs that scripts/release built into archives, images and Helm charts.
// It reads the committed files as a tar stream on standard input. The same input and programs give the same bytes.
package main

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing/fstest"
	"time"
)

// files is a folder in memory.
type files = fstest.MapFS

// stamp is the time of every file, so that a release can be made again and compared.
var stamp = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: git archive HEAD | release DIR VERSION")
		os.Exit(64)
	}
	if err := pack(os.Stdin, os.Args[1], os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, "release:", err)
		os.Exit(1)
	}
}

func pack(committed io.Reader, dir, version string) error {
	source, err := readTar(committed)
	if err != nil {
		return err
	}
	prefix := "trestle-" + version + "-"
	names, err := fs.Glob(os.DirFS(dir), prefix+"*")
	if len(names) == 0 {
		return errors.Join(err, fmt.Errorf("%s has no program named %s*", dir, prefix))
	}
	shipped := manuals(source)
	for _, name := range names {
		path := filepath.Join(dir, name)
		program, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		shipped["trestle"] = &fstest.MapFile{Data: program, Mode: 0o755}
		if err := writeArchive(path+".tar.gz", name, shipped); err != nil {
			return err
		}
		if arch, isLinux := strings.CutPrefix(name, prefix+"linux-"); isLinux && !strings.HasSuffix(arch, "-pkcs11") {
			if err := writeImage(path+".oci.tar", program, arch, version); err != nil {
				return err
			}
		}
	}
	return writeCharts(dir, source, version)
}

func readTar(stream io.Reader) (files, error) {
	all, reader := files{}, tar.NewReader(stream)
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return all, nil
		} else if err != nil {
			return nil, err
		}
		if header.Typeflag == tar.TypeReg {
			all[header.Name] = &fstest.MapFile{Mode: fs.FileMode(header.Mode) & 0o755}
			if all[header.Name].Data, err = io.ReadAll(reader); err != nil {
				return nil, err
			}
		}
	}
}

// writeTar puts every file under the folder root. They belong to the superuser, and anyone may enter their folders.
func writeTar(to io.Writer, root string, all fs.FS) error {
	writer := tar.NewWriter(to)
	err := fs.WalkDir(all, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == "." {
			return err
		}
		header := &tar.Header{Name: filepath.ToSlash(filepath.Join(root, path)), ModTime: stamp, Mode: 0o755, Typeflag: tar.TypeDir}
		if entry.IsDir() {
			return writer.WriteHeader(header)
		}
		info, infoErr := entry.Info()
		data, err := fs.ReadFile(all, path)
		if err = errors.Join(infoErr, err); err != nil {
			return err
		}
		header.Typeflag, header.Size, header.Mode = tar.TypeReg, int64(len(data)), 0o644|int64(info.Mode()&0o111)
		if err := writer.WriteHeader(header); err != nil {
			return err
		}
		_, err = writer.Write(data)
		return err
	})
	return errors.Join(err, writer.Close())
}

func writeArchive(path, root string, all files) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	return errors.Join(writeTar(packed, root, all), packed.Close(), file.Close())
}

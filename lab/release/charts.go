package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing/fstest"
)

const chartFile = `apiVersion: v2
name: trestle-%s
description: The %[1]s of the Trestle bridge. docs/containers.md in the release's archive is its manual.
version: %s
appVersion: %q
kubeVersion: ">=1.27.0-0"
`

var numbered = regexp.MustCompile(`^v?(\d+\.\d+\.\d+.*)$`)

// writeCharts makes a chart for each file in ops/helm/roles. They share their templates and most of their values.
func writeCharts(dir string, source files, version string) error {
	// Helm needs a version with three numbers, which a name from $VERSION may lack.
	chartVersion := "0.0.0-g" + version
	if parts := numbered.FindStringSubmatch(version); parts != nil {
		chartVersion = parts[1]
	}
	for name, own := range source {
		role, isRole := strings.CutPrefix(strings.TrimSuffix(name, ".yaml"), "ops/helm/roles/")
		if !isRole {
			continue
		}
		chart := files{
			"Chart.yaml":  &fstest.MapFile{Data: fmt.Appendf(nil, chartFile, role, chartVersion, version)},
			"values.yaml": &fstest.MapFile{Data: slices.Concat(own.Data, source["ops/helm/values.yaml"].Data)},
		}
		for name, file := range source {
			if template, isTemplate := strings.CutPrefix(name, "ops/helm/templates/"); isTemplate {
				chart["templates/"+template] = file
			}
		}
		if err := writeArchive(filepath.Join(dir, "trestle-"+role+"-"+chartVersion+".tgz"), "trestle-"+role, chart); err != nil {
			return err
		}
	}
	return nil
}

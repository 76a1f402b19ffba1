Status: fixed
Test: go test -C lab -tags deploy ./release -run TestAChartRefusesWhatIsUnsafeInAPod

# The API's chart let two pods write one index

**Found by** an independent tester of 0.4.0.

**How it showed.** With the chart's defaults and a file that names a `database`, both pods were unready most of the time.

**Cause.** The chart allowed an API any number of replicas with one file.

**Fix.** It refuses more than one unless each has its own `data_dir`.

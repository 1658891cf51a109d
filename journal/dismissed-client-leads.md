# Leads about clients that are no bugs

The verdict is model-labelled.

- **Submissions behind a busy handler slow down with thousands of held actions.** Each step visits every held action. In one run of a
  development build on a loaded machine, a submission took 6 ms with 1,000 held actions and 30 ms with 10,000, and at most 0.43 s. A put
  took at most 0.18 s. The next submission got the documented error of the limit. That is speed, and breaks no promise.
